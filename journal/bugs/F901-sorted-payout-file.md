# F901: a payout file with sorted rows was refused

**Found by** an independent, model-run test of the operator's tools, with the reproduction `sorted_payout_file_is_refused`.

**How it showed.** A restore lost a batch with two payments to one account. Its only copy had been sorted by amount in a spreadsheet.
`network payouts` said that it was not a batch of this network, and payouts stayed blocked.

**Cause.** The reader sorted only by account. The check of the ids and the hash both need an account's rows in the exported order.

**Fix.** Each `payment_id` hashes the account's paid total before it, so `PayoutBook.sort_payments` computes the exported order. A file with
a duplicate row or a gap keeps its order, and is refused as before.

**Cost.** One more hash for each row of a stored file.

**Test.** `tests/operator/test_sorted_payout_files.py`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
