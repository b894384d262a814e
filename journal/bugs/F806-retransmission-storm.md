# F806: reordered batches multiply the leader's retransmissions (open)

**Found by** the simulator of consensus, in one of 20,000 new seeds: 71017422, `hot_loop`.

**Symptom.** The leader sent one follower 24,287 batches within a simulated second, for a few hundred entries. No safety check failed. It was not seen on real processes, whose connections keep the order.

**Cause.** Each batch that overtakes another reports a gap. Each gap rewinds the window, and the next acceptance sends up to 256 batches again, which report more gaps.

**Three attempts failed.** All passed that seed. Under each, a follower of another seed did not catch up within its 20 s.

| Attempt | Batches in the busiest second | New failure |
|---|---|---|
| One rewind per heartbeat interval | Under 3,500 | Seed 72012654, of 20,000 |
| Each gap halves the window, down to 32 batches | 2,847 | Seed 73031247, of over 30,000. It also fails at cf149dd0. |
| Gaps rewind at most 256 batches per heartbeat interval | Not counted. The seed's messages fell from 315,603 to 15,668. | Seeds 74002695 and 74006973, of 10,000. Both pass without it. |

With one entry per batch and random delays, a round trip gains about two entries, so the copies seem to be what lets a follower catch up. All attempts were undone.
A follower could keep early batches instead, but a replica must not hold an entry before its blobs, and no real link would use that code.

The resending that real processes showed had another cause, and [is fixed](../state-transfer.md#resending).

**Test.** `test_reordered_batches_do_not_multiply_retransmissions` in `tests/consensus/test_simulator.py` is expected to fail.
