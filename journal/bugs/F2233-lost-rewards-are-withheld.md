# F2233: after a restore, a contributor bears the lost rewards that were paid (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An account earned 184 and was paid, and a restore lost those turns. It then earned and withdrew 159, and `payouts` said that nothing was due. The manual said that the operator bears that loss.

**Cause.** An account is due its withdrawals minus its paid rows. That is right if the restore returned the withdrawn credits to its balance, and wrong if it lost the turns too. A row names its vouchers, but not its turns.

**A fix was built and undone** (0fa0369a). A row of format 3 named its rewards like vouchers, by the entry that assigned each turn, and a paid reward was charged only while the ledger had it.
It passed 60 random histories against an oracle, and the reproduction. An independent, model-run test then found within 15 minutes:

- A reward that was paid twice by mistake was never deducted, without any restore: 408 were paid for 242 withdrawn.
- An unpaid row went to the account's other reference, under a new key.
- It did not help an account with an unsponsored voucher, because withdrawals use up vouchers first, nor one whose voucher 0.3.0 had paid.

The oracle had only sponsored accounts, and compared no references. The first two send money wrongly, which is worse than withholding it after a disaster.
Another attempt must charge the excess of a reward that the ledger has, remove lost rewards from each reference's paid total, and name rewards before vouchers.

The manual and `ledger accept-restore` now state
the deduction, which is no fix. The manual briefly advised a voucher for the overpaid amount. A second test showed that this pays twice, because that amount includes
lost withdrawals that have returned to the balance, so the advice is gone.

**Test.** `operator/test_payouts.py::test_new_turn_is_paid_after_a_restore_has_lost_a_paid_one`, expected to fail.
