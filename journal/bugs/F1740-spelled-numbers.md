# F1740: common spellings of phone numbers, card numbers and addresses were trained on

**Found by** two independent, model-run tests, of `chat` and of the libraries' limits.

**Symptom.** `0171 / 3920012`, `4111 - 1111 - 1111 - 1111`, `079.555.01.12`, an IBAN without spaces and `to...anna@example.org` passed. `next-byte` had no such filter.

**Cause.** The pattern allowed one separator, and took numbers with a leading zero for decimals. `datafog-core` requires a valid local part.

**Fix.** `number_patterns.py` adds longer separators, single digits, escapes, IBANs by their checksum, and short numbers by their shape, label or country code.
`next-byte` now removes the same paragraphs as `chat`. A paragraph of over 2,000 characters loses only the nearby lines, since some files have no empty line.

| Skipped | Before | Now |
|---|---|---|
| libphonenumber's 244 mobile examples in the national format, without a label | 207 | 234 |
| The same after "My number is", or with a country code | Not measured | 244 |
| 6,443 conversations of `chatterbot-corpus` 1.3.3 | 4 | 4 |
| 8,222 docstrings of Python 3.11 | 64 | 71 |
| 40,000 paragraphs of Debian's documentation, mostly changelogs | 817 | 841 |

The remaining ten, such as `51234` and `71 234`, look like amounts. A first version took `4111 - 1111` for a range of years.

**Cost.** The search takes two to three times as long: 1 to 2 MB per CPU second, which `next-byte` now spends too.

**Test.** `tasks/test_private_text_in_prose.py`.
