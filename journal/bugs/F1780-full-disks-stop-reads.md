# F1780: full disks stopped reads too (fixed for running replicas)

**Found by** an independent, model-run test of the core (the reproduction `full_disks_stop_reads`).

**Symptom.** Equal disks fill together. Each replica exited at its next write of the log, and could not start without space, so no read, export or dashboard worked. `network status` blamed certificates. Nothing was lost.

**Cause.** Every `LogWriteError` ended the process, and a start needs space for a new database of the state.

**Fix.** A write that the file system refuses before its sync was never committed by SQLite, so it stays outstanding, and is repeated every 0.5 s. Consensus already treats that as a frozen disk: the replica acknowledges nothing, gives up the leadership, and serves reads.
A single replica's counter is on the same disk, so a write completes only once the counter has it too. A failed sync still ends the process.
The status names a full disk among the causes, and [snapshots](F1790-snapshot-fills-disk.md) no longer take the last 8 MiB.

**Result.** With three full disks of 64 MB, the reproduction got an answer in 19 of 19 rounds, and no replica exited.

**Cost.** SQLite reports an exceeded quota with the code of any failed `write`, so a disk that fails those for good now leaves a lagging replica with an error in its log, instead of an exit.

**What remains.** A restarted replica serves no reads. It [needs no state snapshot](F2102-quota-ends-replica.md) to start: three replicas that were killed on full disks all started, answered with their status, and resumed by themselves once they had space.
But they answered 0 of 19 reads. A replica may serve only after it has applied an entry of the current term, which a full disk cannot store. Without that, it could answer with less than its earlier process did, whose last commit index is not on the disk.
After a clean stop, SQLite must also create the index of its write-ahead log, so the start fails. `network status` names the full disks.

**Tests.** `tests/end_to_end/test_full_disks.py`, whose last test is expected to fail. The step of `test_repair.py` that required the exit now requires that the same process catches up.
The fault `full_disk` counts as effective if the replica logs its resumption.
