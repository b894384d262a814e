# F904: a paid file with fewer rows was overwritten

**Found by** an independent, model-run test of the fix of [F900](F900-repeated-recovery-payout.md), with the reproduction `paid_subset_is_overwritten`.

**How it showed.** After a repeated recovery, the ledger's batch 1 had one more row than the paid one. `payouts 1` overwrote the paid file,
which then passed as `--paid-file`. Only 107 of 157 credits were paid.

**Cause.** The output check ignored each `payment_id` that the file lacked.

**Fix.** An output file with rows of a batch number must have every id of that batch.

**Cost.** An output file whose rows were deleted by hand needs another output path.

**Test.** `tests/operator/test_repeated_recovery.py::test_paid_file_with_a_subset_of_the_rows_is_not_overwritten`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
