# F1930: joins during `set deposit` are not counted against the link's offer

**Found by** an independent, model-run test of the fix of [F1804](F1804-link-gives-old-deposit.md), which introduced it.

**Symptom.** With `--sponsor 100`, a round trip of 100 ms and 10 joins a second, `set deposit=500` let 104 newcomers be sponsored.

**Cause.** The command reads the remaining count, and then commits a new voucher with it. A redemption in between changes no revision.

**Fix.** The ledger already counts redemptions by the voucher's serial. The new voucher keeps that serial and the offer's `max_count`, so the count carries over, also under rules 4.
The previous voucher is invalid as before, because only the offer's exact voucher is accepted.

**Rejected.** Withdrawing the offer first would lose it if the command is interrupted. A revision for each redemption would let a crowd of joins delay `--sponsor 0`.

**Cost.** None.

**Test.** `test_join_during_a_change_of_the_deposit_is_counted` in `tests/end_to_end/test_join_link.py`.
