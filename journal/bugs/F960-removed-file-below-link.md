# F960: a removed file below a link to a directory was trained on

**Found by** an independent, model-run test of the clients (promise S4).

**How it showed.** A custom task read `DATA/*/*.csv`, and `DATA/archive` was a symbolic link. A file that was deleted there 20 s before the turn was trained on.

**Cause.** The scan for changes did not follow links to directories, but a task's loader may.

**Fix.** For a custom task, the scan follows them, and enters each directory once, which ends cycles. Each link also has a stamp, so removing a second path to a directory counts.
Photo and text directories follow no such link, as before.

**Cost.** A link to a large tree makes each scan slower, and any change in that tree causes a reload.

**Tests.** The two tests of stamps in `tests/contributor/test_unfinished_files.py`.
