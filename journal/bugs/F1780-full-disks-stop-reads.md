# F1780: full disks stop reads too (open)

**Found by** an independent, model-run test of the core (the reproduction `full_disks_stop_reads`).

**Symptom.** Equal disks fill together. Each replica exits at its next write of the log, and cannot start without space, so no read, export or dashboard works. `network status` blamed certificates. Nothing is lost, and everything resumes once there is space.

**Cause.** A `LogWriteError` ends the process, and a start needs space for a new database of the state.

**Done.** The status now names a full disk among the causes, and [snapshots](F1790-snapshot-fills-disk.md) no longer take the last 8 MiB. Neither keeps reads working.

**Not tried.** A replica that keeps serving its applied state without voting, and reopens its log once there is space.

**Test.** `test_reads_continue_when_no_disk_has_space` in `tests/end_to_end/test_full_disks.py`, expected to fail. It makes the writes of a real replica fail with a limit on the size of files.
