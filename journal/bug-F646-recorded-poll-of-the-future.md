# F646: a recorded poll refunded stalls of its replica's downtime

**Found by** an independent, model-run attempt to break the stored record of [F273](bug-F273-late-minority-partition.md), which had caused it (the reproduction `recorded_poll_refunds_later_stalls`).

**Symptom.** An account sent eight polls with a future `seen_time_ms` to a follower that was cut off, and then killed. It stalled three turns later, and got all fees back when the follower started.

**Cause.** Nothing bounded `seen_time_ms` from above, and the file kept the polls for the whole downtime.

**Fix.** A recorded poll has the follower's [estimate of the ledger time](bug-F645-signed-refund-of-old-stalls.md). After a restart, that limits its `seen_time_ms`.

**Rejected.** Applying the limit without a restart. The estimate of a follower that lagged before the partition is too low, which would deny refunds that honest holders get today.

**Cost.** Such a follower can deny one after a restart. A process that never served has no estimate, so polls during a recovery of over half a lease can still select up to eight turns per account if it stops again before it has sent their refunds.

**Test.** `tests/replica/test_poll_arrivals.py::test_poll_from_before_a_restart_selects_no_turn_of_the_downtime` fails without the fix.
