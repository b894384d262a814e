# F480: a false `--confirm-unpaid` overwrote the file that disproved it

**Found by** the developer who examined false confirmations. The test below reproduced it.

**How it showed.** After a restore, an operator directory without its copy of batch 1 exported that number again, with
`--confirm-unpaid`. The output path still held the paid batch 1. The command replaced that file, possibly its last copy,
and called the batch new.

**Cause.** The exporter looked for lost batches only in `operator/payouts/`.

**Fix.** Before it records a new batch, it reads the output path. If that holds the same number of this network, it refuses, with
or without the option. This also covers the rollback of a single replica, which holds no payouts by itself.

**Not fixable.** Without any file, a false confirmation and a true one give the command identical inputs. Only the payment system
knows. The first row of each account keeps its `payment_id`, so that system can refuse it.

**Cost.** One read of the output file.

**Test.** `tests/operator/test_edited_payout_files.py::test_output_of_a_lost_batch_refutes_a_false_confirmation`.

**An independent, model-run attempt to break the fix** found two more cases, each with a test in that file. An output that held a later
lost batch was still overwritten. It is refused now, also if it may be another network's, since its ids cannot be checked without
the earlier batches. The output of a concurrent export looked like a lost batch, so the file is now read before the ledger.

**Since 0.4.0** there is no confirmation: every export [subtracts the paid rows](../payout-export.md#one-rule-without-state), and none replaces
a file with other content. A repeated number keeps the `payment_id` of every account and reference. The tests above went with the old
exporter, and `tests/end_to_end/test_payouts.py` replaces them.

**Removed tests.** Commit 8b71fc2a ("Pay withdrawals minus the payment system's paid rows (U1, U5, F480, F852)") removed
`test_output_of_a_lost_batch_refutes_a_false_confirmation`.
