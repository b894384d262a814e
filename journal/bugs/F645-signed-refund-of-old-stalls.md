# F645: a restarting follower signed refunds for every stall of its downtime

**Found by** an independent, model-run attempt to break the client's refund of [F273](F273-late-minority-partition.md), which had caused it (the reproduction `restart_signs_refunds_of_old_stalls`).

**Symptom.** An account stalled three turns while a follower was stopped, and paid 100 each. It polled the starting follower with the tokens of those turns, and got all three fees back. The end of a partition had the same effect.

**Cause.** The signed refund bounded the poll's arrival by the follower's last entry, which is the start of the downtime. The refunds after an [overflow](F640-full-poll-record.md) had no bound at all.

**Fix.** The follower estimates the ledger time from its last 32 entries and its monotonic clock, and signs the highest estimate. A process that has not served yet signs nothing.
No refund is signed in the first half of a lease without a leader, and a starting process records no poll in that time, so an ordinary restart refunds nothing new.
An overflow has the arrival of its first poll, with the same bounds as any recorded poll.

**Cost.** The estimate is too high by the time for which the ledger has stood still since those entries. Beyond a lease or two, the ledger refuses an honest client's refund.
The follower's own record still returns that fee when it rejoins.

**Test.** Both cases of `tests/end_to_end/test_cut_off_follower.py::test_late_polls_refund_no_earlier_stall` fail without the fix.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed `test_late_polls_refund_no_earlier_stall`.
