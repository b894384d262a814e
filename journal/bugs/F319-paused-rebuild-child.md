# F319: a paused rebuild child had no timeout

**Found by** an independent, model-run test of the core, with the reproduction `paused_rebuild_child_has_no_timeout`.

**Symptom.** After SIGSTOP to the child, version 1 was not served within 60 s, and the replica stayed `current`.

**Cause.** The replica waited for the child without a timeout, under the rebuild locks.

**Fix.** That of [F11](F11-unreadable-weights.md): the child sends heartbeats, and is replaced after 20 s without one. The
reproduction passes with it. Another thread sends the heartbeats, so by reading, a child whose disk read hangs is not replaced.

**Test.** `replica/test_blob_errors.py::test_paused_child_is_replaced_and_a_slow_one_is_not`.
