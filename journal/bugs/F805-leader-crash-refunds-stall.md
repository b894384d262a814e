# F805: a leader's crash refunded a stall that had already paid

**Found by** an independent, model-run attempt to break the fix of [F641](F641-stall-before-outage.md) (the reproduction `leader_crash_refunds_earlier_stall`).

**Symptom.** A turn paid its fee. Within a lease the leader was killed, the account polled a follower, and the fee came back. A stock simulated cheater had the same luck.

**Cause.** The follower took its `leader_id` as proof that it still heard the leader. That id outlasts a crash until the election timeout.

**Fix.** It also requires an entry that was applied since it was last connected.

**Cost.** None measured. An entry in the last 0.25 s before the crash still permits that refund, which belongs to the open F110.

**Test.** `test_poll_excludes_the_turns_that_ended_while_the_follower_was_connected` in `tests/replica/test_poll_arrivals.py`. Its first case fails without the fix.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_poll_excludes_the_turns_that_ended_while_the_follower_was_connected`, `test_poll_arrivals.py`.
