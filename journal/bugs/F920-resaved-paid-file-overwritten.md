# F920: a re-saved paid file was overwritten

**Found by** an independent, model-run test of the operator's tools, with the reproduction `resaved_paid_subset_is_overwritten`.

**How it showed.** As in [F904](F904-paid-subset-overwritten.md), `payouts 1` overwrote a paid file that had fewer rows than the ledger's batch, and only 107 of
157 credits were paid. The file had been saved with numbers such as `1.00`, with reordered columns or with an inserted one.

**Cause.** The output check used patterns that assume the exported layout. It skipped each comparison whose value they missed.

**Fix.** It uses the reader of paid files. The patterns remain for a file that the reader refuses. If such a file shares a `payment_id` with a batch,
it must have every id and amount of that batch.

**Cost.** An output file with unreadable amounts needs another output path.

**Test.** `tests/operator/test_repeated_recovery.py::test_resaved_output_is_overwritten_only_if_it_equals_the_batch`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
