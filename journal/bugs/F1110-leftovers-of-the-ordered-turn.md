# F1110 to F1114: what still assumed the ordered turn and the payout hold

**Found by** porting the tests of replicas, validators and operators to slots, and by reading each use of a turn id's order.
Each test below failed before its fix.

| Bug | Symptom | Fix | Test in `tests/` |
|---|---|---|---|
| F1110 | A refused turn that was deferred kept its segments named for up to 16 T, so replicas and backups had to keep a delta that nothing reads. | `turn_deferred` releases them. | `replica/test_deferred_segments.py` |
| F1111 | `has_gate_timeouts` read turns by id. It missed three timeouts after a junior turn's verdict, and stayed set after a senior turn's. The overview could omit the newest versions. | Compare times and versions. | `operator/test_overview_order.py` |
| F1112 | `network set slot_ms=1` was accepted for a small model, whose upload takes less than that. | At least 500 ms. The value is reasoned from round trips, and not measured. | `end_to_end/test_administration.py` |
| F1113 | 3 K + 1 accounts of the greatest depth had priority connections, but members and calls can now be 7 K + 1. | The limit follows. | `replica/serving/test_connections.py` |
| F1114 | `network payouts` required a signed head. After a restore that had lost the replacement of every replica, no running key could sign one. | It reads up to the index that a majority has confirmed. | `end_to_end/test_revocation.py` |

**Found right.** The validator's history, which follows `previous_turn_id`, passed `tests/simulation/test_history.py` in its first run.
So did the races of `replica/test_slots.py`.

**A wrong suspicion.** `OfflineChain.train_child` seemed to model the old client, which delayed a short turn's steps until its last
intervals. It spreads the steps over the newest `ceil(K * step_count / step_budget)` versions. A turn that starts at once and submits
when it is ready spans as many, so only the docstring changed. It omits the rebases of a ready member that waits for a slot, so
forecasts for a congested pipeline are somewhat high. That error was not measured.

**Left as it is.** `has_excess_refusals`, the wait estimate and the tie-break among audits read turns by id. None decides a verdict or a deposit.
