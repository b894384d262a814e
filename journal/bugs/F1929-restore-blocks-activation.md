# F1929: after a disaster recovery, `activate-rules` was refused

**Found by** an independent, model-run test of upgrades, at 32ba70ca.

**Symptom.** After the restore of the backup from before an upgrade, the command said that the leader had not reported to the leader, until the
replicas restarted.

**Cause.** A leader recorded its own release once, for its member record. `accept-restore` then replaced that record with one for the reissued key.

**Fix.** It records its release at each step, as its followers do with each reply.

**Cost.** None.

**Test.** `end_to_end/test_recovery_keys.py::test_leader_reports_its_rules_after_its_keys_were_reissued`.
