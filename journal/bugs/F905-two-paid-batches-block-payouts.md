# F905: two paid batches of another history blocked payouts

**Found by** a model-run review of [F900](F900-repeated-recovery-payout.md). An independent, model-run test confirmed it on real
processes, with the reproduction `two_paid_batches_block_payouts`.

**How it showed.** One history paid batches 1 and 2 to an account. A repeated recovery returned to a ledger with another batch 1.
After the documented settlement, batch 3 stayed refused for all accounts, and the error attributed the paid batch 2 to another network.

**Cause.** Each `payment_id` hashes the account's paid total, and the ledger's batch 1 gives another total.

**Fix.** A paid file that differs from the ledger's batch becomes a correction: it replaces that batch in the paid totals, and is stored as
`payouts-N.paid.csv`. Its ids must follow from the earlier batches, and `--paid-total` must confirm its sum, since a truncated file would repeat payments.

[F900](F900-repeated-recovery-payout.md) had rejected this, because a second machine would compute other totals. The `file_hash` of each later batch
therefore covers the account totals of the corrections. A machine without them cannot verify that batch, and refuses. The ledger's rules
do not interpret the hash, and without a correction it is unchanged. A `.blake3` file always has the plain hash of its file.

**Limits.** A correction is refused outside a hold, or if a later new batch was exported without it: the difference may have been settled by hand.
A batch that the ledger recorded from a stored file needs that file, even if it was never paid.

**Cost.** After a correction, other operator directories need the new file, and earlier releases cannot export later batches.

**Test.** `tests/operator/test_payout_corrections.py`, which includes random repeated recoveries with three operator directories.
The expected failure used the manual settlement, which no longer exists, and required only a new batch. Its successor passes the paid files, and
also requires exact totals and unique ids. On three real replicas, 107 credits stayed unpaid without the fix, and none with it.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
