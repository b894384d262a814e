# F922: a refusal advised a settlement that the next batch repeated

**Found by** an independent, model-run test of the fix of [F905](F905-two-paid-batches-block-payouts.md), on real processes.

**How it showed.** The ledger had an unpaid batch 1, and a recorded batch 2 from the history that paid both. During the hold,
`payouts 2 --paid-file 1.csv` told the operator to settle the difference by hand. Batch 3 paid it again: 540 of 480 credits.

**Cause.** The repetition of a recorded batch shared the refusal of a correction that can no longer apply. It reads neither the hold nor the later batches,
so it cannot know that. It gave the same advice when a later batch had already paid the difference.

**Fix.** It refers to the next batch, whose export reads both. The remaining advice to settle by hand now says which file to pass afterwards.

**Cost.** None.

**Test.** `tests/operator/test_payout_corrections.py::test_repeated_export_refers_a_correction_to_the_next_batch`.

The same test found that the fix of F905 had weakened `test_lost_batch_does_not_hide_a_reused_number`: its refused export no longer recorded batch 2.
It now records that batch explicitly. `test_correction_without_a_hold_is_refused` covers a guard that had no test.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
