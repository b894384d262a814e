# F981: a growing log below a link in `DATA` prevents every turn (open)

**Found by** an independent, model-run test of the fix of [F960](F960-removed-file-below-link.md), which caused it.

**How it showed.** `DATA` had a link to a directory that the custom task never read, with a growing log. A load took 6 s. The client took no turn in 100 s, and its warning named no file.

**Cause.** Each append looks like a removal, so the test of the deadline counts two reloads.

**What failed.** The scan hashed recently changed text files below such links, and counted an append like a new file. The case was then accepted.
That was undone: it [released the task's file locks](F985-scan-releases-file-locks.md), and ignored an appended line that records a deletion.

**Rejected.** Stamps without size and time would miss a deleted row. Recording the files that a task opens would miss native code and subprocesses.

**Still open.** An unread file that keeps changing prevents turns if two reloads do not fit, at no fee, as it does directly in `DATA`. The client now names the newest file when changes recur.

**Tests.** Two tests in `tests/contributor/test_appended_files.py` are expected to fail.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Lock files.** A loader's own lock file changed a stamp in every load. Taking the stamps after the load would miss a file that existed only during it. So if only directories and empty files have changed,
the contributor loads once more before the turn, and keeps the later stamps if the fingerprint is equal. That costs one load, and briefly the memory of two datasets.

**What remains.** A file with content that keeps changing still reloads the data in a turn. Nothing outside the task can tell whether it reads that file.
`test_lock_file_of_a_custom_loader_causes_no_reload` in `tests/contributor/test_changes_during_loading.py` has both kinds of lock, and the log as an expected failure.
