# F924: a refusal advised removing a paid file

**Found by** an independent, model-run test of the fix of [F905](F905-two-paid-batches-block-payouts.md), on real processes.

**How it showed.** The output path held the paid batch 1, with a row that the ledger's batch 1 lacked. The refusal called it "a batch 2 that the ledger lacks".
The operator had paid no batch 2, so the advice was to remove the file.

**Cause.** The output check attributed every unknown `payment_id` to a lost batch, whatever number its row had.

**Fix.** If the ledger has that number, the refusal names it, and says to keep the file.

**Cost.** None.

**Test.** `tests/operator/test_payout_corrections.py::test_output_with_extra_rows_of_a_recorded_batch_is_to_be_kept`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
