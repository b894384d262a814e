# F1930: joins during `set deposit` are not counted against the link's offer

**Found by** an independent, model-run test of the fix of [F1804](F1804-link-gives-old-deposit.md), which introduced it.

**Symptom.** With `--sponsor 100`, a round trip of 100 ms and 10 joins a second, `set deposit=500` let 104 newcomers be sponsored.

**Cause.** The command reads the remaining count, and then commits a new voucher with it. A redemption in between changes no revision.

**Open.** No fix was tried. Withdrawing the offer first would lose it if the command is interrupted. A revision for each redemption would let a crowd
of joins delay `--sponsor 0`. The ledger would have to carry the count over. The fix of F1804 stays, because without it the link stranded every
newcomer.

**Test.** The expected failure in `tests/end_to_end/test_join_link.py`.
