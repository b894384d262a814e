# F07: a replica kept acknowledging writes to an unlinked log file

**Found by** an independent, model-run test of storage (`lost_log_file_does_not_stop_replica`).

**Symptom.** After `log.sqlite-wal` was deleted, or `data/` was replaced by a copy, the replica stayed `current`. A later
funding was lost together with one other disk.

**Cause.** SQLite keeps writing to an open file that has no name. The scrubber either verified the copy, or logged a short read as a
fault of the environment. For the same reason, EIO on the log failed every start without a salvage.

**Fix.**

- After each commit, and before its acknowledgment, the store compares the inodes of its three files with those that it opened.
- Before each batch, the scrubber requires a new connection to find exactly the last write. It holds the write lock, so it needs
  no order of write ids. This finds a file that was overwritten in place.
- A failed or short read that repeats counts as damage, in the scrubber and at a start. Other errors, such as a full disk, do not.

**Rejected.** Only the scrubber: writes would be acknowledged until its next batch. Treating one read error as damage: a salvage would
truncate an intact log. It therefore resumes once after an error, keeps the file, and records the loss ([F09](F09-damaged-logs-resume.md)).

**Checked on real processes.** With a preloaded library, EIO on the main file, EIO on the write-ahead log and EUCLEAN each led to a
salvage and a recovery from peers. EIO under a running replica stopped it. An unreadable write-ahead log makes SQLite refuse the whole
file, so that salvage kept no entry.

**Cost.** Three `stat` calls for each log write, and one short read under the write lock for each batch of the scrubber. A read error that
outlasts two attempts makes a single replica wait for its operator, even if it ends later.

**Tests.** `tests/consensus/test_log_file_faults.py`.
