# F2148: a revert of many versions stops the chain for about one replay

**Found by** an independent, model-run test of the core, at 922eb0e7.

**Symptom.** After the revert of 3,900 of 4,000 versions, the chain stood still for 97 and 107 s, and the validator's sketches grew from 70 to 529 MB.
A revert of 400 had a longest gap of 1 s.

**Cause.** An audit needs the directions of the undone versions that are nearest to its delta, and those older than 512 versions must be computed
again. Every validator does that at once, and the backlog of audits fills.

**Fix.** It stayed open for a while, because computing the directions in the background pays for sums of a few reverted deltas until that has finished, and keeping all costs 131 kB a version for ever.
Validators now [accept the first cost](../validator-start.md). Signatures still find every near copy, and the sums of old directions every long trend.

**Test.** `validator/test_audits.py::test_audit_after_a_deep_revert_replays_no_old_version`, and `test_new_validator.py`.
