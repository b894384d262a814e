# F465: after a local error, `contribute` exited without withdrawing its turn

**Found by** an independent, model-run test of the clients.

**How it showed.** The disk filled up after the assignment. The turn blocked the chain for the rest of its lease, and expired for a fee of 45.

**Cause.** A turn learns of a stop only once the leader has answered the poll that announces it. Until then the failed effect was planned again, and its second error ended the sign-off.

**Fix.** After an immediate stop, the only effects of a turn are a submission that is ready, and the withdrawal.

That also closes a lead with the same cause. A repeated self-check of a delta that the first had shrunk would have approved the unshrunk result, whose rejection forfeits the deposit. No other path repeats the check.

**Cost.** None.

**Test.** `contributor/test_readiness_faults.py::test_turn_is_withdrawn_after_a_local_error`, which also requires a single self-check.
