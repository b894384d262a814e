# F1703: a voucher was paid twice if its payee had once lost credits

**Found by** an independent, model-run test of backups.

**Symptom.** An account lost a voucher of 1,000 as a bond, and later withdrew a second one. After a restore, another account redeemed the second, and
was paid too.

**Cause.** Only withdrawals used up vouchers, so the paid row named the lost voucher instead of the one that had funded it.

**Fix.** `VoucherFlows` also uses up vouchers at a forfeit beyond its sponsored part, a lost bond, and a fee of an earlier release that was not
refunded. A challenger's award carries the vouchers of the forfeit, which also fixes that part of [F1135](F1130-payment-to-another-reference.md). A
paid credit of a voucher is charged to its payee up to the payee's share in the current ledger, and then to the redeemer and the challengers.

**What failed.** The first version charged a challenger without any restore: a row of format 2 can name more of a voucher than its redeemer kept,
since it ignored losses. Such rows stay with the redeemer. Charging a challenger only while the redeemer is overpaid was rejected on paper, because
rows then name more than the voucher's amount, and a second restore pays that again.

**Cost.** If a deposit came from a voucher that was paid before a restore, the challenger's award from it is not paid out. An honest challenger cannot
be told from an accomplice, and keeps the bond either way. Rows that 0.4.0 wrote keep the vouchers that they name.

**Test.** `tests/operator/test_payouts.py`, with 40 random histories of forfeits, awards, lost bonds and restores.
