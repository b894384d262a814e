# F1926: a printed remedy overwrote a single replica's only intact log

**Found by** an independent, model-run test of the fix of [F2020](F2020-intact-log-is-refused.md), which caused it. No release had it.

**Symptom.** An operator moved `log.sqlite.damaged-1` back, but not its `-wal` file, which the message did not name. The next start advised moving
that file to `log.sqlite`. All 13 entries were then gone.

**Cause.** A start set the log aside at any repeated read error, so the operator had to move files over the log.

**What failed.** The first fix named both files of the first salvage, each with its own target. A second independent test let a supervisor restart the
replica into another read error, which set the salvaged log aside as `damaged-2`. After the first move, the message advised moving that one over the
intact log.

**Fix.** A single replica salvages its log only with `--accept-data-loss`. Otherwise it refuses and leaves the files in place, so a read error that
has ended needs only another start. The printed moves are deleted, and so is their test.

**Cost.** None. A log that 0.4.0 has set aside can still be moved back by hand.

**Test.** `end_to_end/test_backup.py::test_single_replica_resumes_after_repeated_read_errors`
