# F806: reordered batches multiply the leader's retransmissions (open)

**Found by** the simulator of consensus, in one of 20,000 new seeds: 71017422, `hot_loop`.

**Symptom.** The leader sent one follower 24,287 batches within a simulated second, for a few hundred entries. No safety check failed. It was not seen on real processes, whose connections keep the order.

**Cause.** Each batch that overtakes another reports a gap. Each gap rewinds the window, and the next acceptance sends up to 256 batches again, which report more gaps.

**Two attempts failed.** Both passed that seed. Under each, a follower of another seed did not catch up within its 20 s.

| Attempt | Batches in the busiest second | New failure |
|---|---|---|
| One rewind per heartbeat interval | Under 3,500 | Seed 72012654, of 20,000 |
| Each gap halves the window, down to 32 batches | 2,847 | Seed 73031247, of over 30,000 |

With one entry per batch and random delays, a round trip gains about two entries, so the copies seem to be what lets a follower catch up. Both attempts were undone.
A follower could keep early batches instead, but a replica must not hold an entry before its blobs, and no real link would use that code.

**Test.** `test_reordered_batches_do_not_multiply_retransmissions` in `tests/consensus/test_simulator.py` is expected to fail.
