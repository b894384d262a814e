# F910: `network revert` kept a later calibration

**Found by** an independent, model-run test of the operator's tools (the reproduction `revert_keeps_later_calibration`).

**Symptom.** After training and `network recalibrate`, honest turns on reverted early weights exceeded the gate's limits.
The finder saw them fail, but that script is lost. A new one, on a regression chain of 60 versions, showed a milder form:
the self-check scaled 4 deltas by 0.45 to 0.81, and none of 12 turns failed. No delta was scaled without `recalibrate`,
or with the fix (one run each).

**Cause.** A revert restores only weights. Limits that are measured on later weights are tighter.

**Fix.** If the restored lineage has less than 90% of the turns of the measured one, the command first records a recipe
revision with the widest limits since the reverted turn. It precedes the revert because a turn keeps the revision of its
assignment. Repeating it records nothing more, nor does a revert that the ledger would refuse. `recalibrate` fails if
such a revert commits while it measures. No ledger event changes.

**Rejected.** Restoring the earlier revision, which would undo the operator's later settings.

**Cost.** Until the next `recalibrate`, the wider limits admit more harm. The new calibration restarts the history that
scales pay. An interrupted revert leaves the wider limits on the old head. If the revision fails, the command warns and
still reverts. An overturn keeps the limits ([F911](F911-overturn-keeps-calibration.md)).

**Test.** `tests/operator/test_revert_limits.py`.

**Removed tests.** Commit e369c19e ("Let a recipe change carry a steering record, and widen no limits for a revert") removed `test_revert_limits.py`.
