# F2146: with `max_audit_backlog` far above 64, a backlog never drained (partly fixed)

**Found by** an independent, model-run test of the core, at 922eb0e7. Release 0.4.0 has it too.

**Symptom.** With 250 unaudited turns, an audit took 6.0 s instead of 0.8, and 90 s added 14 versions instead of 87.

**Cause.** An audit compares the 448 versions before its parent, and each new head deleted the directions that were 512 behind it. So every audit
replayed the difference.

**Fix.** The history also keeps as many directions as the latest audit lagged.

**Result.** On a busy machine, two reruns added 38 and 52 versions, with audits of 2.7 and 1.7 s. The first still missed the script's limit. A limit of 60 added 86, with 1.0 s.
The rest of that difference is unexplained.

**Cost.** 131 kB of disk for each version of lag.

**Test.** `validator/test_audits.py::test_lagging_audits_replay_no_version_again`

**Still open.** The lag is kept only in memory, so a restarted validator deletes those directions and replays them once more. That case of the test is an expected failure.
Nothing shows that it causes the measured difference, which has no test.
