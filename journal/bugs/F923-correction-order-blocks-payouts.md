# F923: corrections in descending order blocked payouts

**Found by** a model-run review of [F905](F905-two-paid-batches-block-payouts.md) as a lead, and reproduced on three real replicas.

**How it showed.** After repeated recoveries, a lost batch 3 was recorded with the paid file of batch 2 only. With the paid file of batch 1 too,
`payouts 4` said that the correct `payouts-3.csv` differed from the ledger. The hold required that file, so no batch could follow.

**Cause.** A batch's hash covers the corrections that were known when it was recorded. The verification tried only prefixes of them, and batch 3 covered only the second.

**Fix.** It tries each subset of the corrections that no earlier batch covers. The hashes are unchanged.

**Rejected.** A plain hash for lost batches. A machine without the correction could then verify them.

**Cost.** Up to 2^n small hashes for a batch, where n counts the uncovered corrections. A recovery usually leaves at most one.

**Test.** `tests/operator/test_payout_corrections.py::test_earlier_correction_can_follow_a_later_one`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
