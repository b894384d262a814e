# F1940: a batch with only `unpaid` rows blocked every export

**Found by** an independent, model-run test of the fix of [F1704](F1704-paid-file-read-as-empty.md).

**Symptom.** After batch 2, the operator marked the only row of batch 1 as `unpaid`. The command asked for batch 1, and refused to export it.

**Cause.** Such rows were dropped, and their batch with them.

**Fix.** They leave an empty payment for their batch.

**Cost.** None.

**Test.** `test_batch_without_a_paid_row_is_due_again_under_its_keys` in `tests/operator/test_payouts.py`.
