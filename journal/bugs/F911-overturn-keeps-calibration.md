# F911: an overturn keeps a later calibration (open)

**Found by** a model-run review of the fix of [F910](F910-revert-keeps-calibration.md).

**Symptom.** An upheld challenge restores weights from before a `recalibrate`, and the later limits stay. The challenged
turn must still be open, so this matters on a young chain or with a long window.

**Cause.** The ledger appends the restore, and only the operator can sign a recipe revision.

**Not fixed.** Widening the limits in the ledger changes the events of an overturn, which needs a new rules version.
The operator can run `network recalibrate`.

**Test.** `test_overturn_widens_the_limits` in `tests/operator/test_revert_limits.py`, a strict expected failure.

**Removed tests.** Commit e369c19e ("Let a recipe change carry a steering record, and widen no limits for a revert") removed
`test_overturn_widens_the_limits`, `test_revert_limits.py`.
