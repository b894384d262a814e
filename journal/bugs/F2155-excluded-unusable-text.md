# F2155: the exclusion of an unusable text covered none of its usable copies

**Found by** an independent, model-run reading of the fix of F2050.

**Symptom.** On `chat`, the copy of an excluded text stayed usable if the excluded one was in UTF-16 or Windows-1252, or was a conversation with tools, with the weight 0 or without a reply.

**Cause.** The reader refused the item before it stored the windows of [F2150](F2150-exclusion-misses-other-kinds.md).

**Fix.** A refused record stores the windows of all its strings, except its system prompt. A file that gives no windows stores those of its bytes, as on `next-byte`.

**Test.** `test_exclusion_of_an_unusable_item_covers_its_usable_copy` in `tests/contributor/test_exclusion_rule.py`. All 5 cases failed before.

**Second fix.** An independent, model-run test still had copies trained on for Russian text in UTF-16, French text in Windows-1252, a truncated last record of JSONL, and truncated JSON with `\u` escapes.
UTF-16 and UTF-32 are now converted. The JSON that cannot be parsed is stored also with its escapes decoded. A file in a code page stores the windows of its bytes, and a mark for each of 19 code pages that can decode it.
A usable item with non-ASCII characters is then searched in each marked code page too. Guessing the code page would fail on short files, and storing every decoding would multiply the state's size.

**Limit.** In a single-byte code page, a letter counts once instead of twice, so a Cyrillic excerpt needs 60 letters instead of 30. UTF-16 without a byte order mark needs about 4% ASCII characters.

**Cost.** Only while such a file is excluded, an item is searched once more for each distinct conversion.

**Tests.** `test_exclusion_of_an_undecodable_file_covers_its_usable_copy` and `test_exclusion_in_another_encoding_covers_only_its_copy`, whose 43 cases failed before.
With `mirelay check`, all copies of excluded translations in six encodings were skipped, and all other texts in their languages were used.
