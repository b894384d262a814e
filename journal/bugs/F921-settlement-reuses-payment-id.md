# F921: the manual settlement reused a `payment_id`

**Found by** a model-run review of [F900](F900-repeated-recovery-payout.md) as a lead, and reproduced on three real replicas.

**How it showed.** The paid batch 1 had rows of 100 and 30 credits for one account, and the ledger's batch 1 only the first. After the
documented settlement, batch 2 listed 200 credits under the id of the 30. A payment system that deduplicates by id would drop the 170 that were due.

**Cause.** An id hashes the account's paid total, and the exporter took that total from the ledger's unpaid batch.

**Fix.** The [corrections of F905](F905-two-paid-batches-block-payouts.md) replace the manual settlement, so ids continue from what was paid.

**Test.** `tests/operator/test_payout_corrections.py::test_correction_reuses_no_paid_payment_id`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
