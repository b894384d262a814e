# F2233: after a restore, a contributor bears the lost rewards that were paid

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An account earned 184 and was paid, and a restore lost those turns. It then earned and withdrew 159, and `payouts` said that nothing was due. The manual said that the operator bears that loss.

**Cause.** An account is due its withdrawals minus its paid rows. That is right if the restore returned the withdrawn credits to its balance, and wrong if it lost the turns too. A row names its vouchers, but not its turns.

**A first fix was built and undone** (0fa0369a). A row of format 3 named its rewards like vouchers, by the entry that assigned each turn, and a paid reward was charged only while the ledger had it.
It passed 60 random histories against an oracle, and the reproduction. An independent, model-run test then found within 15 minutes:

- A reward that was paid twice by mistake was never deducted, without any restore: 408 were paid for 242 withdrawn.
- An unpaid row went to the account's other reference, under a new key.
- It did not help an account with an unsponsored voucher, because withdrawals use up vouchers first, nor one whose voucher 0.3.0 had paid.

The oracle had only sponsored accounts, and compared no references. The first two send money wrongly, which is worse than withholding it after a disaster.
Another attempt must charge the excess of a reward that the ledger has, remove lost rewards from each reference's paid total, and name rewards before vouchers.

0.5.0 only documented the deduction. Its manual briefly advised a voucher for the overpaid amount. A second test showed that this pays twice, because that amount includes
lost withdrawals that have returned to the balance.

**Fix.** After [totals by account had failed](../payout-export.md#totals-from-the-payment-system), rows name their rewards again. This time the rule for what is due is unchanged. One step
before it takes the lost rewards out of the paid rows, so without a loss every amount, reference and key is as before. The three findings:

- At most the reward itself is ever taken out, less what the ledger now has for that turn. A second payment stays charged.
- A row names the rewards that were withdrawn to its own reference first, so the reference's paid total falls with them.
- Withdrawals still use up vouchers first. Such a payment was made from credits that the restore has returned to the balance, so deducting it withholds nothing that the ledger owes. Rewards first
  would also name old rewards, which earlier rows paid without names, in place of a voucher.

**A wrong guess.** Naming only a reference's own rewards withheld credits in 9 of 400 histories. After a restore, a row can go to another reference than its withdrawal did, and then named nothing. A second pass fills it.

**Results.** On seeds 100 to 399, none of 1,200 histories paid twice or withheld a credit. In 1,200 more without a restore each reference got its withdrawals, and in 600 no lost reward redirected a payment.
Taking out half of each surviving reward too fails 64 of the file's 85 tests. The histories have no forfeits, which `test_payouts.py` combines with vouchers only.

**What remains.** A row of 0.5.0 or earlier names no reward, and a later one only [its newest 800](../independent-reader-and-payout-test.md#payouts).

**Test.** `operator/test_payout_histories.py`, which has that remainder as an expected failure.
