# F1977: a renamed and mostly replaced DATA lost its confirmations and `--include`

**Found by** the model-run fix of F1737, as a limit of [its design](../data-selection.md).

**How it showed.** If DATA was renamed and lost more than half of its 16 sampled files between two commands, a script then trained on its unconfirmed directories.

**Cause.** Only the sample identified a moved directory.

**Fix.** If a record's directory is gone, its confirmations and `--include` apply to each DATA without its own that has files in most of the same subdirectories.
A directory without subdirectories must also have the same inode or name, and a file that `--include` selects.

**What failed.** The first fix required the inode, which a move to another disk changes. A reused inode alone could also apply an `--include` that matched nothing.

**Cost.** While a confirmed directory is deleted or unplugged, a script on another one with its layout skips and lists the further subdirectories, until one `mirelay check` on a terminal.
The files cannot tell those two cases apart, and only the other error publishes something. A directory that shares neither files nor layout is new.

**Tests.** `test_renamed_and_replaced_directory_keeps_its_consent` and the next two in `tests/contributor/test_other_data_paths.py`.
