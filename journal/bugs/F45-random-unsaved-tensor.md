# F45: a random tensor outside `state_dict()` differed in every process

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`random_unsaved_tensor_differs_per_process`).

**Symptom.** `init` passed. Honest turns earned almost nothing and paid fees.

**Cause.** The weights do not include a non-persistent buffer, and `init` ran the task in only one process.

**Fix.** `operator/process_check.py` starts a new process, which loads the task, version 0 and the validators' copy of the secret
file. Its hash and 32 of its losses must equal the operator's. That also catches a secret file that changed during `init`.
`--dry-run` does the same after one step. `simulate` and `network rehearse` do not run this check.

**Rejected.** Comparing two models in one process misses a tensor at module level. Seeding `create_model` misses it too, and the
export would still lack the tensor.

**Cost.** One process start and a temporary copy of the weights. `init` reports the fault only after its training.

**Test.** `tests/operator/test_final_checks.py::test_random_tensor_outside_the_weights_is_refused`.
