# F1937: an earlier, shorter copy of an excluded file was trained on

**Found by** an independent, model-run test of the fix of [F1916](F1916-branch-escapes-exclusion.md).

**Symptom.** A backup with the first 30% of an excluded diary was read by an accepted `next-byte` turn.

**Cause.** The test measured only how much of the excluded file a candidate has.

**Fix.** A file whose own 8 lowest hashes are all excluded is skipped too. That number was chosen by argument.

**Limit.** An excerpt of under about an eighth of the file still passes, because only 64 samples are stored.

**Cost.** None.

**Test.** `test_exclusion_covers_an_earlier_and_shorter_copy` in `tests/contributor/test_edited_copies.py`.
