# F806: reordered batches multiplied the leader's retransmissions

**Found by** the simulator of consensus, in one of 20,000 new seeds: 71017422, `hot_loop`.

**Symptom.** The leader sent one follower over 200,000 requests within a simulated second. No safety check failed. It was not seen on real processes, whose connections keep the order.

**Cause.** Each batch that overtook another reported a gap. Each gap rewound the window, and the next acceptance sent up to 256 batches again, which reported more gaps.

**Fix.** A gap rewinds the window at most once per heartbeat interval, measured by the send times of the answered requests.

**Cost.** A second loss within 100 ms waits for the ordinary timeout of a batch, which is another 100 ms.

**Test.** `test_reordered_batches_do_not_multiply_retransmissions` in `tests/consensus/test_simulator.py`. The busiest second of that seed now has 3,405 requests.
