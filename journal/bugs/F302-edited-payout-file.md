# F302: an edited file of a lost payout batch was recorded

**Found by** the developer who fixed [F13](F13-foreign-payout-file.md). The test below reproduced it.

**How it showed.** After a restore, the ledger recorded a file without its last row, or with another last amount. The next batch
then lists the difference again.

**Cause.** The restore loses the file's hash, and a `payment_id` covers only the earlier amounts of its account.

**Fix.** The operator's directory stores `payouts-N.blake3` beside each file that it writes, and checks it before recording a lost batch.

A directory without that hash refuses the file, because a batch without its last rows is byte for byte the batch of a history
in which those withdrawals came later. The operator copies the hash file. If none is left, or an earlier release made the
export, she passes `--paid-total` with the sum that her payment system shows. The error does not print the file's sum. Each
export also writes the missing hash files of the batches that the ledger has verified.

**Rejected.** A checksum column would close this for later batches, but changes a file that payment systems parse, and that a
number must always reproduce. The ledger's withdrawals cannot check the file: an account may withdraw another amount under the
same `payment_id` after the restore.

Accepting a file that equals what the restored ledger owes is unsafe: the missing rows may be exactly the lost withdrawals.

**Cost.** One small file for each batch. The CSV file alone no longer suffices after a restore. A sum does not reveal an
edited reference, which repeats no payment, or an amount that was moved from one row to another.

**Test.** `tests/operator/test_edited_payout_files.py`. Its cases `other` were expected failures that required a refusal of the
edited file and an acceptance of the intact one, both without a hash. They now require the refusal, then copy the hash, and
require the rest as before. Three tests of `tests/operator/test_payouts.py`, and the test of later files, copy the hash
or give the total too.
A second reader accepted these changes.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
