# F503: two errors of background tasks ended a replica

**Found by** an independent, model-run test of the core, by reading. Tests showed both; no run on real processes has.

**How it showed.** A `MemoryError` while a checkpoint was rebuilt ended the replica. And a replica with [another history](F203-repeated-recovery.md)
exited, instead of reporting the conflict, if it finished fetching a blob of the conflicting batch.

**Cause.** The rebuild's errors did not include the first. The fetcher resumes a held batch itself, and only the main loop handles the second.

**Fix.** A rebuild without memory fails and is repeated, like one without disk space. The fetcher drops the batch, which the leader sends again.

**Cost.** None.

**Tests.** `tests/end_to_end/test_rebuild_faults.py::test_failed_replay_does_not_end_the_replica[MemoryError]` and `tests/replica/test_held_conflict.py`.
