# F78: `rotate-secret` committed a dataset that ended every validator

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`rotate_secret_crashes_validators`).

**Symptom.** After a rotation to a table without its target column, the validator exited at the next gate and at each
restart.

**Cause.** The command checked only the length, and validators caught no exception of the task.

**Fix.** The command evaluates the head on all examples that validators read, before it copies or commits anything. A
validator that meets such a dataset stays up and waits for the next rotation (F51).

**Rejected.** Evaluating random weights, which needs no download: a loss can be finite there and not on the head.

**Cost.** One download of the head, and an evaluation of 1,024 examples.

**Test.** `tests/operator/test_rotation.py`.

## Follow-up: validators read examples that were not checked

**Found by** an independent, model-run attempt to break this fix (the reproduction
`rotate_secret_skips_evaluated_examples`).

**Symptom and cause.** A table of 4,000 rows with one NaN was committed, and the published loss was not finite. The check
covered the gate's and the audit's sample, but the published evaluation has its own. Reading the code showed a third, the
batch of the backend selection.

**Fix.** `check_secret_losses` evaluates all three with the validators' functions, so `init` does too.

**Rejected.** Publishing the loss on the gate's sample: the figures of a running network would jump at the upgrade, and
would be measured on the examples that select its turns.

**Cost.** Each check evaluates another 1,024 examples and one batch. A dataset that is already committed is not checked
again, and the status does not name an evaluation that keeps failing on it.

**Test.** `tests/operator/test_secret_check.py`.
