# F702: a revert directly after `mirror archive` blamed the archive

**Found by** `test_replica_without_a_base_checkpoint_is_not_current`, which failed once on a loaded machine.

**How it showed.** `revert` changed nothing, and said that no replica can rebuild the version. The only replica had answered that the file does not exist.

**Cause,** by reading. The replica found the version's checkpoint, and deleted it as archived before it opened it. `wait_for_file` took that one `storage_unavailable` as final.

**Fix.** It asks that replica once more, which then rebuilds the version.

**Cost.** A real failure takes one more attempt.

**Test.** `tests/client/test_deleted_file.py` shows the retry. The race itself was not reproduced.
