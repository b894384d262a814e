# F205: `backup create` overwrote the only copy of a committed entry

**Found by** an independent, model-run test of the operator's tools (the reproduction `backup_overwrites_last_committed_write`).

**How it showed.** After a restore from an older backup, a scheduled job updated a newer one, and removed its last write.

**Cause.** The logs were compared only through the stored commit index, which never covers the last write.

**Fix and cost.** [F04](F04-backup-at-archive-boundary.md) made the command compare the last entry too. Nothing more was needed.

**Test.** `tests/operator/test_backup_files.py::test_log_that_lost_its_last_write_does_not_replace_the_backup`.
