# F2233: after a restore, a contributor bore the lost rewards that were paid

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An account earned 184 and was paid, and a restore lost those turns. It then earned and withdrew 159, and `payouts` said that nothing was due. The manual said that the operator bears that loss.

**Cause.** An account is due its withdrawals minus its paid rows. That is right if the restore returned the withdrawn credits to its balance, and wrong if it lost the turns too. A row named its vouchers, but not its turns.

**Fix.** The export follows a reward like a voucher, and a row of format 3 names it in `vouchers`, as `turn/` and a digest of the turn's id and the hash of the entry that assigned it.
A paid reward is charged to its holders, up to what the current ledger has settled for that turn. The operator bears the rest, and the command prints that sum.
Vouchers are still used up and named first, so their attribution is unchanged. An amount that no reference's total explains goes to the references of the newest withdrawals.

**What failed.**

- The manual briefly advised a voucher for the overpaid amount. A second test showed that this pays twice, because that amount includes lost withdrawals that have returned to the balance.
- A serial from the entry that *settled* the turn pays twice if the backup has the turn pending. As a mutation, it fails 35 of the 60 random histories.
- One index and hash per row was rejected on paper. It shows that the history has changed, but not how many of the row's rewards survive.

**Costs.** The cell grows by about 24 characters per turn. The operator now really pays the returned pool twice (F1135), also if the account repeats the same delta in a new turn.
A turn that was assigned before the backup counts as one reward, even if it is trained again. If a row to a reference with lost payments fails, and a later row is paid, the rest can go to the account's newer reference.

**Tests.** `operator/test_payout_rewards.py` has 60 random histories with pending turns, changed audits and restores to any of three backups, also of an abandoned history. Its oracle labels the turns itself.
An account without losses has been paid exactly each turn's highest reward after every batch. With bonds, forfeits, awards, shared vouchers and partial payments, it checks bounds only:
the total is at most the vouchers and rewards, and no more is withheld than the account has lost. Those bounds miss a loss that uses up no reward, which two cases in `operator/test_payouts.py` detect.

## F2225 remains: rewards that a row does not name

Rows of formats 1 and 2 name no rewards. A row of format 3 names its newest 1,000, because a spreadsheet truncates a cell at 32,767 characters, and the checksum would then refuse the file.
Unnamed rewards are charged to the payee, which never pays twice, but withholds new earnings if a restore loses them. A backup after each batch avoids that.
The expected failure is `test_new_turn_is_paid_after_a_restore_has_lost_one_that_format_2_paid`.
