# F971: overlapping slow commits froze ledger time

**Found by** an independent, model-run test of the core (promises B22, T6 and T23).

**Symptom.** One follower was stopped, the other's fsync took 1.5 s, and three vouchers a second were redeemed. In 60 s, 181 entries committed, but ledger time did not advance.
A killed holder's lease never expired, and no turn was assigned or paid.

**Cause.** Ledger time stops while the oldest proposal is older than 1 s. Entries of accounts are pipelined, so one always was.

**Fix.** The leader proposes no request during that stop, so the pipeline drains. The same case then had 8.6 s of ledger time and three versions in 60 s, and redeemed 156 vouchers.

**Rejected.** Measuring the stop from the last commit. Deadlines would then pass while a holder's request waits for a slow disk.

**Cost.** While commits take over 1 s, a request can wait for one more commit.

**Test.** `test_ledger_time_advances_beside_overlapping_slow_commits` in `tests/replica/test_batches.py`.
