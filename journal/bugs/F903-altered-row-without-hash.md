# F903: an altered row of a file without a hash was recorded

**Found by** a model-run test with generated variants of a payout file, on a ledger in memory.

**How it showed.** A lost batch's file without its `.blake3` was recorded with an altered `payout_reference`.

**Cause.** Neither `payment_id` nor `--paid-total` covers a reference, or an amount moved between the last rows of two accounts.

**Fix.** Each row must equal the ledger's withdrawal with its `payment_id`. An account can withdraw differently after a restore, so a row
that is also in the batch's `--paid-file` is accepted.

The first fix skipped a row whose withdrawal the restore had lost too. Such a row must now be in the `--paid-file`. On three real replicas,
an altered reference was recorded before that change, and refused after it. If the paid file itself is altered too, no other record exists.
The remainder of a withdrawal that an earlier batch partly paid is treated like such a row. Its altered reference was refused on a real replica.

**Cost.** After a lost or repeated withdrawal, a correct file without a hash needs `--paid-file` too. One case of
`test_sorted_payout_files.py` now passes it.

**Test.** `tests/operator/test_resaved_payout_files.py`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
