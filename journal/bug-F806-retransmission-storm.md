# F806: reordered batches multiplied the leader's retransmissions

**Found by** the simulator of consensus, in one of 20,000 new seeds: 71017422, `hot_loop`.

**Symptom.** The leader sent one follower 24,287 batches within a simulated second, for a few hundred entries. No safety check failed. It was not seen on real processes, whose connections keep the order.

**Cause.** Each batch that overtook another reported a gap. Each gap rewound the window, and the next acceptance sent up to 256 batches again, which reported more gaps.

**Failed.** One rewind per heartbeat interval. Seed 72012654 of the next 20,000 then did not catch up within its 20 s.

**Fix.** Each gap halves the window, down to 32 batches, until the follower has the whole log. The busiest second of the first seed has 2,847 batches.

**Cost.** A follower that lags after repeated gaps has fewer batches in flight.

**Test.** `test_reordered_batches_do_not_multiply_retransmissions` in `tests/consensus/test_simulator.py`, with both seeds.
