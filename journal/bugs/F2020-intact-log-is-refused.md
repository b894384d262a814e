# F2020: a single replica refused its intact log after a read error

**Found by** a model-run check of the manual.

**Symptom.** After a read error that had ended, the operator moved `log.sqlite.damaged-1` back. The replica still refused to start, and offered only a restore or the acceptance of a loss. Deleting `log.sqlite.loss` by hand started it.

**Cause.** That file records a salvage until the replica has recovered, and says nothing of which log is in its place.

**Fix.** If the log verifies and has the write that the counter names, nothing is lost, so the start removes the file. No counter accepts a salvaged log. Since [F1926](F1926-remedy-overwrites-only-log.md), only 0.4.0 sets such a log aside unasked.

**Cost.** None.

**Test.** `test_single_replica_resumes_only_from_its_intact_original` in `tests/replica/test_disk_trust.py`.
