# F302: an edited file of a lost payout batch was recorded (partly open)

**Found by** the developer who fixed [F13](bug-F13-foreign-payout-file.md). The test below reproduced it.

**How it showed.** After a restore, the ledger recorded a file without its last row, or with another last amount. The next batch
then lists the difference again.

**Cause.** The restore loses the file's hash, and a `payment_id` covers only the earlier amounts of its account.

**Fix.** The operator's directory stores `payouts-N.blake3` beside each file that it writes, and checks it before recording a lost batch.

**Still open.** A directory that never exported the batch has no hash, unless the operator copies that file too.

**Rejected.** A checksum column would close this for later batches, but changes a file that payment systems parse, and that a
number must always reproduce. The ledger's withdrawals cannot check the file: an account may withdraw another amount under the
same `payment_id` after the restore.

**Cost.** One small file for each batch.

**Test.** `tests/operator/test_edited_payout_files.py`. Its cases `other` are expected failures.
