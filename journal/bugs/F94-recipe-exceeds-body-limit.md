# F94: `set-recipe` failed for a model with many tensors

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`recipe_change_exceeds_body_limit`).

**Symptom.** With LoRA on the layers of ResNet-101, it failed with "The body exceeds 65536 bytes".

**Cause.** The request contains the calibration, which has limits for each tensor.

**Fix.** A request that the operator signs may have 448 KiB. Its entry contains the calibration twice, and must fit in 1 MiB. A body is read
before its signer is known, so a replica reads at most 32 large ones at a time, and 4 for each address.

**Rejected.** Omitting an unchanged calibration would not help `recalibrate`. A compact encoding would need new contributors.

**Cost.** Up to 14 MiB of bodies in a replica. A calibration above that size still cannot change.

**Test.** `tests/operator/test_running_changes.py::test_recipe_of_a_model_with_many_tensors_can_change`.
