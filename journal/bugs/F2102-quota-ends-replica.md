# F2102: an exceeded quota ended a replica whose log still had space

**Found by** reading, in an independent, model-run test of late fixes, and then reproduced on a real replica with an injected `EDQUOT`.

**Symptom.** A flush of the state snapshot failed. The replica restarted without it, could not create a new one, and exited at every start. Nothing was lost.

**Cause.** RocksDB recovers only from `ENOSPC`, and a start required a database although the snapshot is only an accelerator.

**Fix.** A replica that cannot create the database keeps its state in memory, and tries again when the next snapshot is due.

**Rejected.** Calling the error retryable: RocksDB refuses all writes until it is reopened, so the snapshot would never advance again. Reopening it in place would drop unflushed writes that the state has already evicted from memory.

**Cost.** The error still restarts the replica within its process, with a replay of the log. Without a snapshot, its memory grows with the ledger.

**Test.** `test_replica_runs_without_a_state_snapshot_under_a_quota` in `tests/end_to_end/test_full_disks.py`.
