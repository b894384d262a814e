# F13: another network's payout file was recorded

**Found by** an independent, model-run test of restores, with the reproduction `payouts_accept_other_networks_file`.

**How it showed.** After a restore, `network payouts` asks for the file of a lost batch. Every network calls that file
`payouts-1.csv`. With another network's file, the ledger recorded the foreign hash, batch 2 repeated the 777 credits of the
real batch 1, and the right file was refused from then on.

**Cause.** The file was checked only for its syntax and its batch number. It has no column for the network.

**Fix.** Each `payment_id` already hashes the network id, the account and the total that the account was paid before. The
exporter computes them again before it records a lost batch. That also refuses a file of another history of the same
network, whose offsets differ, and a file without rows. A foreign file beside an intact ledger gets the same message, where
it was blamed on a restore.

**Rejected.** A `network_id` column would change the file of every batch that a ledger has recorded, and files that were
already paid would lack it.

**What remains.** The last amount of an account, and missing last rows, are covered by no id. Once the ledger has lost the
file's hash, nothing can detect such an edit.

**Cost.** One hash for each payment of a lost batch. No format changes.

**Test.** `tests/operator/test_payouts.py::test_foreign_file_is_refused_and_not_recorded`.

**An independent, model-run attempt to break the fix** showed that a later batch can detect such an edit, and did so too late (the reproduction
`truncated_batch_is_recorded`). A copy of batch 1 lacked its last row, and there was no hash file. The exporter recorded it, blamed the
intact batch 2, and then refused the right batch 1, because it recorded each file before it read the next.
- Fix: it checks all consecutive files of lost batches before it records the first, also those beyond the requested number, and the error
  names the earlier files too. The refusal for a missing file also precedes the first record.
- Cost: a wrong later file blocks the recording of an intact earlier one, until it is replaced.
- [F302](F302-edited-payout-file.md) remains: the edit passes if no later file in the directory pays the same account.
- Test: `tests/operator/test_edited_payout_files.py::test_later_files_are_checked_before_a_lost_batch_is_recorded`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
