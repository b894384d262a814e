# F2148: a revert of many versions stops the chain for about one replay (open)

**Found by** an independent, model-run test of the core, at 922eb0e7.

**Symptom.** After the revert of 3,900 of 4,000 versions, the chain stood still for 97 and 107 s, and the validator's sketches grew from 70 to 529 MB.
A revert of 400 had a longest gap of 1 s.

**Cause.** An audit needs the directions of the undone versions that are nearest to its delta, and those older than 512 versions must be computed
again. Every validator does that at once, and the backlog of audits fills.

**Why it is open.** Both fixes were rejected by reasoning, and not built. Computing the directions in the background would pay for sums of the
reverted deltas until it has finished, which is the repeated payment that `test_old_deltas_are_not_paid_after_a_deep_revert` forbids. Keeping every
direction costs 131 kB a version for ever.

**Test.** `validator/test_audits.py::test_audit_after_a_deep_revert_replays_no_old_version`, expected to fail.
