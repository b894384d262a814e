# F2201: EIO on a log write was reported as a full disk

**Found by** a lead of an independent, model-run test.

**Symptom.** The replica logged "stores no entry until its disk has space", although the disk had space.

**Cause.** SQLite reports EIO, an exceeded quota and a file size limit as `SQLITE_IOERR_WRITE`, and Python's `sqlite3` does not expose `errno`. [F1780](F1780-full-disks-stop-reads.md) repeats all such writes.

**Fix.** The message names all three causes. The repetition stays, because SQLite has not committed the write. A real replica whose `pwrite` failed with EIO for 30 s logged this, and then committed the pending request.

**Cost.** None. The log still cannot say which cause applies.

**Test.** `test_failed_write_is_not_attributed_only_to_space` in `tests/end_to_end/test_full_disks.py`.
