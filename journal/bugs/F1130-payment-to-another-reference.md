# F1130, F1131: a withdrawal was paid to another reference, and an unpaid row went unreported

**Found by** an independent, model-run test with three real replicas, across the upgrade from 0.3.0.

**Symptom.** Batch 1 had 100 credits for `old-iban` and 200 for `closed-iban`. The second payment failed, so its row was deleted.
The account then withdrew 50 to `old-iban`. Batch 2 sent them to `closed-iban` (F1130), and nothing mentioned the 200 (F1131).

**Cause.** An account's total was right, but its division among references used the `payout_reference` cells, which no checksum covers.
A cell that a spreadsheet converts or the operator clears had the same effect. The division also preferred the reference that was
first used last, so after a restore's deduction, a new withdrawal went to the reference of the deducted one.

**Fix.** A `payment_id` is a hash of its reference, so it identifies the reference of a paid row. A batch of 0.3.0 takes its references from the
ledger. References are ordered by their latest withdrawal. The command lists the credits of such a batch that no file has.

| Rejected | Why |
|---|---|
| Add the reference to the checksum | An operator who corrects an account number, or erases it for privacy, could export nothing more. |
| Make a missing row of 0.3.0 due again | It would get another `payment_id`, so a truncated file would be paid twice. |

**Test.** `tests/operator/test_payout_references.py`.

## F1135 remains: a voucher that 0.3.0 paid

The same run restored a backup from before a redemption that 0.3.0 had paid. Another account redeemed that voucher of 5,000, and was paid
too. The command reported the first account as overpaid by 5,000. Neither that backup nor a file of format 1 has the serial, so the
second redemption looks like the first one of any other voucher, and withholding it would leave honest accounts unpaid.
The manual therefore requires a backup after the last batch of 0.3.0.

A challenger's award from a paid voucher is no longer paid again ([F1703](F1703-voucher-paid-twice-after-loss.md)). Rewards that a restore returns to the pool still are.

## F1135 remains: the pool

The restored disks are the same whether the lost turns were paid out, or the network stopped right after the backup. In the second case the replicas must pay new turns from the whole pool, so they do in both.
Once such a reward is confirmed and withdrawn, an export can only exceed the pool or withhold it from an honest account. Withholding was built, and broke 18 tests.

Only the operator could shrink the pool in time, by giving the paid files to `accept-restore`, before which no validator with reissued keys works. That was not built. It needs a new ledger command, and helps neither with `--keep-keys` nor after an unnoticed rollback.
It would also have to credit the payees, because the export already deducts the same amount from their next withdrawals. The export prints that amount, so the operator can subtract it from the next funding.

**The last attempt** withheld from a batch as much as the paid files exceed the ledger. Both expected failures then passed, and 18 earlier tests failed, because honest accounts were no longer paid what they had withdrawn.

**No exact rule exists for the voucher.** In one history, 0.3.0 paid account A from voucher X. In another, it paid A the same amount from rewards, and nobody had redeemed X. A restore loses those entries in both, and B then redeems X and withdraws.
The ledger, the paid files and the copies in `operator/payouts/` are equal, since 0.3.0 wrote no serial outside the lost entries. B must get nothing in the first history and everything in the second.

**Nor for the pool.** A restored ledger does not know how much was paid from the lost entries, and after an unnoticed rollback not even that any are lost. It reserves the returned rewards for new turns before an export reads any paid file.
The export can then only pay those confirmed rewards, which exceeds the funding, or leave honest work unpaid. It pays them, and reports the excess of each account, which the operator can subtract from the next funding.

**Untried.** For the pool, it is the new ledger command above. For the voucher, a restore from before the upgrade could suspend the vouchers of 0.3.0, as [F22](F22-keyless-vouchers.md) does for keyless ones.
Vouchers have no date, so that would end all unredeemed ones, and the operator who replaces them could tell the two histories apart no better than the export.

**Tests.** Both have expected failures in `tests/operator/test_payouts.py`. The test between them is the second history.
