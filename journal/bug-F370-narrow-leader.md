# F370: a leader with a narrow uplink keeps leading (open)

**Found by** an independent, model-run attempt to break the fix of [F315](bug-F315-heartbeats-behind-batches.md) (promise C17).

**How it showed.** With only the leader's uplink at 500 kbit/s, 1,200 redemptions took 63 to 74 s, and one write up to 26 s. Release 6b06b76 changed its leader, and took 9 s.

**Cause.** Heartbeats and health reports bypass the batches, so the leader does not look slow, and every stored entry restarts the commit timeout.
By reading, a segment that is served just above 26 kB/s likewise delays all commits for its whole transfer.

**Not tried yet.** A handover on a high time from proposal to commit. Two things need care: clients can cause that latency, and a slow
leader excuses fees; and a transfer waits for the backlog to commit. F315's fix stays, because without it a network at 10 Mbit/s had up to nine elections with no fault.

**Test.** `test_leader_with_a_narrow_uplink_is_replaced_within_five_minutes` in `tests/consensus/test_commit_timer.py` is an expected failure. It has the case of the segment.
