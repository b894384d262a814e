# F977: a write never went to the only reachable replica

**Found by** CI at 30ddbfb. The same test had passed in two earlier full runs.

**Symptom.** A contributor reached only a cut-off follower. Its poll timed out after 90 s, and that follower never received it.

**Wrong guess.** The test's case with an outage failed, so the outage seemed to matter. It is irrelevant.

**Cause.** `_start_attempt` skipped every replica with a status probe in flight. If replies take longer than the interval between probes,
the reachable replica always has one. The poll was then repeated at the silent leader, for 4, 8, 16, 32 and 32 s.

**Fix.** While no attempt is in flight, a replica whose last probe succeeded is eligible. One that has answered no probe is still skipped, because it may be silent too.

**Test.** `client/test_failover.py::test_write_reaches_the_only_responsive_replica_during_its_probe`.
