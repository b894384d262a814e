# F2155: the exclusion of an unusable text covered none of its usable copies

**Found by** an independent, model-run reading of the fix of F2050.

**Symptom.** On `chat`, the copy of an excluded text stayed usable if the excluded one was in UTF-16 or Windows-1252, or was a conversation with tools, with the weight 0 or without a reply.

**Cause.** The reader refused the item before it stored the windows of [F2150](F2150-exclusion-misses-other-kinds.md).

**Fix.** A refused record stores the windows of all its strings, except its system prompt. A file that gives no windows stores those of its bytes, as on `next-byte`.

**Limit.** In another encoding, only runs of 32 ASCII letters and digits match, so a text with many other letters is missed.

**Test.** `test_exclusion_of_an_unusable_item_covers_its_usable_copy` in `tests/contributor/test_exclusion_rule.py`. All 5 cases failed before.

**Still open.** An independent, model-run test had copies trained on for Russian text in UTF-16, French text in Windows-1252, a truncated last record of JSONL, and truncated JSON with `\u` escapes.
No fix was tried. `test_exclusion_of_an_undecodable_file_covers_its_usable_copy` is expected to fail.
