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
That and the voucher of 0.3.0 have expected failures in `tests/operator/test_payouts.py`.
