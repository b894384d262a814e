# F1907: `rotate-secret` can accept used examples of a large dataset without ids

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A custom task had no `get_example_ids`. One of four datasets of 1,024 rows from a `training_data` of 5,000,000 was accepted.

**Cause.** Only 4,096 examples of such a dataset are recorded, and no match counts as no overlap.

**Fix.** The sample has 1/128 of the dataset, from 4,096 to 65,536 examples. It then contains 8 of 1,024 reused examples on average, and none in 0.03% of the cases.

**Cost.** Up to 16 times as many examples are loaded singly, because padding depends on the batch. Only datasets of over 524,288 examples without ids are affected.

**Still open.** Above 8 million examples the share falls again, a small overlap can be missed, and existing records keep their size. Hashing every example would be a whole pass of single loads at `init`.

**Test.** `tests/operator/test_used_examples.py`, where a dataset of a billion examples is an expected failure.
