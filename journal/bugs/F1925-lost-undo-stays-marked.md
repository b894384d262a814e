# F1925: a validator kept the marks of an undo that a restore had lost

**Found by** reading, in an independent, model-run check of the record at 21e9e3c1. A unit test confirmed it.

**Symptom.** After the restore of a backup from before a revert or an inverse, a validator with its old disk still treated those versions as undone.
Its tests for copies then differed from those of a new validator. No wrong verdict was shown.

**Cause.** It deleted the rows of the lost versions, but not what they had marked.

**Fix.** Each mark records the version that set it, and goes with that version. Marks that were imported from 0.4.0 have none, and stay.

**Cost.** One column in `sketches.sqlite`, which no release has.

**Test.** `validator/test_delta_recorder.py::test_undo_that_a_restored_backup_lacks_is_forgotten`.
