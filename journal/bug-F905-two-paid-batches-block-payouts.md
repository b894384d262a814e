# F905: two paid batches of another history block payouts (open)

**Found by** a model-run review of [F900](bug-F900-repeated-recovery-payout.md). An independent, model-run test confirmed it on real
processes, with the reproduction `two_paid_batches_block_payouts`.

**How it showed.** One history paid batches 1 and 2 to an account. A repeated recovery returned to a ledger with another batch 1.
After the documented settlement, batch 3 stayed refused for all accounts, and the error attributed the paid batch 2 to another network.

**Cause.** Each `payment_id` hashes the account's paid total, and the ledger's batch 1 gives another total.

**Fix.** None was attempted, for lack of time.

**Test.** `tests/operator/test_open_payout_bugs.py`, an expected failure.
