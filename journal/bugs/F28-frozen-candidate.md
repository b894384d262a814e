# F28: a candidate with a frozen disk blocked all elections

**Found by** an independent, model-run test of consensus and disks, with the reproduction
`frozen_disk_candidate_blocks_elections`.

**Symptom.** With one follower's fsync hanging, a restart of the leader left a healthy majority without a leader until that
follower was killed.

**Cause.** A candidate requests votes while it stores its own. It can neither win nor time out until that write completes,
so it repeated the request every 100 ms, and each repeated grant reset the voter's election timer.

**Fix.** Only the first grant of a term resets the timer. Repeats are still answered, because a unanimous quorum needs
replies to one nonce vector. The others time out and elect a leader, and the frozen replica never campaigns again.

**Rejected.** Ending a campaign although its vote is not durable: a slow candidate would never win, and a frozen one would
start a new term at each timeout.

**Cost.** None. A frozen candidate still wastes one election timeout.

**Tests.** `tests/consensus/test_disk_delays.py::test_candidate_with_a_frozen_disk_does_not_block_an_election`, and the
[schedule](../fault-schedules.md) `frozen_disk`.
