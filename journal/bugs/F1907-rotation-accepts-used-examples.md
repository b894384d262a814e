# F1907: `rotate-secret` can accept used examples of a large dataset without ids

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A custom task had no `get_example_ids`. One of four datasets of 1,024 rows from a `training_data` of 5,000,000 was accepted.

**Cause.** Only 4,096 examples of such a dataset are recorded, and no match counts as no overlap.

**Open.** Hashing every example loads each one singly, because padding depends on its batch. That has not been tried. A task with `get_example_ids` is
not affected.

**Test.** `test_large_dataset_without_ids_cannot_be_reused` in `tests/operator/test_used_examples.py` is expected to fail.
