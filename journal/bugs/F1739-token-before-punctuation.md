# F1739: an API token before punctuation was trained on

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** All 30 conversations with a token before `.`, `,`, `?`, `**` or `&` were used.

**Cause.** Kingfisher's rules are for source code, and need whitespace or a quotation mark after a token. The tests had only tidy text.

**Fix.** The scanner also reads copies in which escapes are decoded, and spaces surround each long run of token characters. One copy does not suffice, because tokens contain `.`, `:` and `-` themselves.

**Cost.** On 16 MB of Debian's documentation, the search fell from 6.0 to 1.5 MB per CPU second. It skips 7 instead of 4 of those 777 files, and the three new ones have sample passwords.
None of 6,443 conversations of `chatterbot-corpus` is skipped.

**Test.** `tasks/test_private_text_in_prose.py` puts 12 kinds of token into about 170 contexts. The same model wrote it and the patterns, so its recall is optimistic.
