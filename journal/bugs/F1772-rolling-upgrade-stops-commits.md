# F1772: an upgrade of one machine at a time stopped all commits

**Found by** an independent, model-run test of upgrades.

**Symptom.** With two of five replicas upgraded from 0.3.0, one of those became the leader, and committed nothing until a third was upgraded.

**Cause.** Under retired rules, this release can propose only the upgrade, which needs a majority that supports it. Nothing made it give up the
leadership.

**Fix.** Such a leader hands over to a current replica of the earlier release, after the usual 3 s.

**Cost.** Commits pause for those seconds each time that an upgraded replica wins an election.

**Test.** `test_upgraded_leader_yields_until_a_majority_can_follow` in `tests/replica/test_handover.py`.
