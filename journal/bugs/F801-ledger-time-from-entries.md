# F801: a follower's estimate of the ledger time was no bound in either direction

**Found by** an independent, model-run attempt to break the fix of [F646](F646-recorded-poll-of-the-future.md), which had caused the first symptom.

**Symptoms.** Each repeated on real processes, and its control passed.
- A leader change after 15 idle seconds, then a partition, and a restart of the follower that an honest holder had reached. Her fee stood (`leader_change_denies_honest_refund`).
- Polls with a future time refunded three later stalls, if the follower was paused instead of restarted (`paused_follower_refunds_later_stalls`).
- After a flood had filled the record, every stall of a new account in the follower's downtime was refunded (`overflow_refunds_whole_downtime`).

**Cause.** The estimate came from the times of the last 32 entries. A new leader resumes from the last entry, which made it too high, and lag made it too low.
F646 used it as a lower bound all the same, and could not use it as an upper bound in a running process. An overflow had no end.

**Fix.** Each replica reads the leader's clock once a second. Ledger time never outruns the monotonic clock, so that gives a true upper bound, which limits each poll and an overflow once the process has reached a leader.
After a restart, the lower bound is the time of the last applied entry.

**Cost.** One request a second from each follower. If a follower is cut off and then restarts, a staller's polls can refund up to eight stalls of that partition.
That undoes a part of F646, because the alternative charges an honest holder. It belongs to the open [F110](../../README.md#known-issues).
One assertion of `test_poll_record.py` changed accordingly. The refund that a client carries is still refused if ledger time stops for over a lease during the partition.

**Tests.** `tests/replica/test_poll_arrivals.py`. Each part has a case that fails without it. The three reproductions pass, and so do those of F645 and F646.

**A second independent attempt** restarted the follower during the partition, before the polls. It then has no upper bound, and polls with a future time refunded three later stalls (`restarted_follower_refunds_later_stalls`).
That belongs to F110 too, and was not fixed: the only other bound is too low after an outage, and would charge an honest holder.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_poll_record.py`, `test_poll_arrivals.py`.
