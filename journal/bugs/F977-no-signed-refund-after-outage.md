# F977: a write never went to the only reachable replica

**Found by** CI at 30ddbfb. The same test had passed in two earlier full runs.

**Symptom.** A contributor reached only a cut-off follower. Its poll timed out after 90 s, and that follower never received it.

**Wrong guess.** The test's case with an outage failed, so the outage seemed to matter. It is irrelevant.

**Cause.** `_start_attempt` skipped every replica with a status probe in flight. If replies take longer than the interval between probes,
the reachable replica always has one. The poll was then repeated at the silent leader, for 4, 8, 16, 32 and 32 s.

**First fix.** While no attempt was in flight, a replica whose last probe had succeeded became eligible. The original test still failed in its first run.
A failure also starts a refresh of the members, which the cut-off follower refuses with `replica_behind` again and again. It is then as suspected as the silent leader, and loses each tie.
With that refresh forced, a trace showed the poll going to the leader at 4, 12 and 28 s.

**Fix.** While no attempt is in flight and no leader is known, the next attempt goes to a replica that has answered a probe.
Each answer earns one such attempt, so a cut-off follower starves no other replica. The original test passed with the refresh forced.

**Test.** `client/test_failover.py::test_write_reaches_the_only_responsive_replica_during_its_probe`.
