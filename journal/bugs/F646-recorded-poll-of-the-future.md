# F646: a recorded poll refunded stalls of its replica's downtime

**Found by** an independent, model-run attempt to break the stored record of [F273](F273-late-minority-partition.md), which had caused it (the reproduction `recorded_poll_refunds_later_stalls`).

**Symptom.** An account sent eight polls with a future `seen_time_ms` to a follower that was cut off, and then killed. It stalled three turns later, and got all fees back when the follower started.

**Cause.** Nothing bounded `seen_time_ms` from above, and the file kept the polls for the whole downtime.

A second attempt found the same in the other direction (`flood_during_catch_up_refunds_history --restart`): polls of a follower that was replaying the log, and then restarted, refunded the fees of the whole history.

**Fix.** A recorded poll has the follower's [estimate of the ledger time](F645-signed-refund-of-old-stalls.md). After a restart, that is its arrival and the limit of its `seen_time_ms`.
A process that has applied no new entry while serving has no estimate, and a restart drops its polls. So every refund concerns a turn that was open within about a lease of a poll.
The same estimate limits a token's time, which can be ahead after a restore.

**Rejected.** Applying the limit without a restart. The estimate of a follower that lagged before the partition is too low, which would deny refunds that honest holders get today.

**Cost.** A wrong or missing estimate can deny an honest refund after a restart, which used to lose the whole record.

**Tests.** `tests/replica/test_poll_arrivals.py` and `test_poll_record.py` beside it have a case for each part, which fails without it.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_poll_arrivals.py`, `test_poll_record.py`.
