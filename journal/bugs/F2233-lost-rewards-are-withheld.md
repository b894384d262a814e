# F2233: after a restore, a contributor bears the lost rewards that were paid (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An account earned 184 and was paid, and a restore lost those turns. It then earned and withdrew 159, and `payouts` said that nothing was due. The manual said that the operator bears that loss.

**Cause.** An account is due its withdrawals minus its paid rows. That is right if the restore returned the withdrawn credits to its balance, and wrong if it lost the turns too. A row names its vouchers, but not its turns.

**Why it is open.** No fix was built. It needs a payout format that says which entries earned a row, and a mistake there pays twice. The manual and `ledger accept-restore` now state
the deduction, which is no fix. The manual briefly advised a voucher for the overpaid amount. A second test showed that this pays twice, because that amount includes
lost withdrawals that have returned to the balance, so the advice is gone.

**Test.** `operator/test_payouts.py::test_new_turn_is_paid_after_a_restore_has_lost_a_paid_one`, expected to fail.
