# F2190: a conversation that was excluded in the review of 0.4.0 was trained on through its export

**Found by** an independent, model-run test of the fix of [F2150](F2150-exclusion-misses-other-kinds.md).

**Symptom.** After the upgrade, an accepted turn trained on the Markdown export of an excluded conversation of 2.9 kB.

**Cause.** 0.4.0 stored only the ids of its examples. The exclusion's path, `chats.jsonl:1`, matched no file, so it never got windows.

**Fix.** For such an exclusion, its file is read once, and the windows of the records with its ids are stored. The line number is ignored, because an edit can move a record.

**Limit.** The record must still be in that file. One that 0.5.0 refuses before it has an id, or whose `history` 0.4.0 ignored, gets no windows (by reading).

**Cost.** One more read of each such file.

**Test.** `test_record_that_was_excluded_by_its_id_covers_its_export` in `tests/contributor/test_exclusion_contents.py`.
