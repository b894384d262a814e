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
