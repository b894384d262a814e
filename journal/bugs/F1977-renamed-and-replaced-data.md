# F1977: a renamed and mostly replaced DATA lost its confirmations and `--include` (partly fixed)

**Found by** the model-run fix of F1737, as a limit of [its design](../data-selection.md).

**How it showed.** If DATA was renamed and lost more than half of its 16 sampled files between two commands, a script then trained on its unconfirmed directories.

**Cause.** Only the sample identified a moved directory.

**Fix.** A record also stores the directory's device and inode. If its path is gone, it applies to the directory with that inode, provided that most confirmed directories
have files. A reused inode number can then only select fewer files, which are listed as skipped.

**Still open.** After a move to another file system, nothing tells such a directory from a new one. Applying every lost record's confirmations would stop a script that replaces its batches.

**Cost.** One more field in a selection file.

**Test.** `test_renamed_and_replaced_directory_keeps_its_consent` in `tests/contributor/test_other_data_paths.py`. The move to another disk is its xfail case.
