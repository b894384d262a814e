# F691: a replica with a longer second history blocked `network replace`

**Found by** an independent, model-run test of the operator's tools, by reading. The test below reproduced it.

**How it showed.** The command failed after 30 s with `replica_recovering`, so the keys of that replica could not be revoked while it ran.

**Cause.** It waited for the highest index that any replica had applied, which belonged to the other history.

**Fix.** It ignores replicas that report a conflict.

**Cost.** None.

**Test.** `test_replica_with_a_longer_second_history_can_be_replaced` in `tests/end_to_end/test_history_conflicts.py`.

**An independent, model-run attempt to break the fix** found that the replaced replica never exited (the reproduction `replaced_second_history_keeps_running`). It sends no
frame, so its peers never checked its open connections. They now do so with each pong, and the same test requires the exit.
