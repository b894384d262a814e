# F1936: excluding a short file excludes every file with its footer

**Found by** an independent, model-run test of the fix of [F1916](F1916-branch-escapes-exclusion.md).

**Symptom.** The exclusion of a note of one sentence, with a footer of 520 bytes, skipped all 40 letters that had that footer. They are listed. 0.4.0
used them.

**Cause.** A file that has half of the excluded samples counts as a copy, and the footer supplied them.

**Open.** No fix was tried. It needs the windows that many files of DATA share, so a second pass over all text. The fix of F1916 stays, because the
bug before it published excluded text.

**Test.** An expected failure in `tests/contributor/test_edited_copies.py`.
