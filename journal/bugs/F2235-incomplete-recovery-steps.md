# F2235: the steps of a recovery omitted several cases

**Found by** an independent, model-run test that followed the manual.

**Symptom.** One surviving disk with a damaged blob of an accepted version blocked the recovery from an intact backup, and no printed remedy worked. After a complete recovery,
a closed network ran again, a reverted version was the head, and a revoked link gave deposits.

**Cause.** The newest log wins, also if it can never vote. The list of commands to repeat looked complete, and followed the start of the validators.

**Fix.** The remedy and the manual name the step that the test had verified: move that `data/` aside. The manual and `accept-restore` ask for every lost command, before the validators start.

The same test found that the printed remedies for empty or damaged logs left the other replicas running with their earlier keys, so no leader was elected. They now begin with stopping all.
It also corrected the steps for contributors after every replica has moved, for a single replica, for a validator's empty `data/`, and two of the upgrade.

**Test.** `operator/test_health.py::test_remedy_for_empty_logs_restarts_every_replica`. The rest changed only the manual.
