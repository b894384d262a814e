# F330: a full disk locked a deposit, and the turn could not be withdrawn

**Found by** an independent, model-run test of the clients.

**Symptom.** The disk filled up while the device was called. It exited at the reply with its assignment, and the turn expired.

**Cause.** The disk was checked once for each call, and a failed write of `index.json` withheld every reply, also those that a withdrawal needs.

**Fix.** Each poll that announces weights first requires space for one segment. During a call or a turn, a failed write is a warning, and the checkpoint stays in memory.
Repeating the whole check of resources was rejected, because the device's own caches use disk space after it.

**Cost.** One `statvfs` for each such poll. A crash on a full disk forgets the newest checkpoint. A disk that fills up during the turn can still cost the fee of a withdrawal.

**Tests.** `contributor/test_readiness_faults.py::test_disk_that_fills_up_during_a_call_locks_no_deposit` and
`client/test_slow_paths.py::test_turn_continues_if_the_checkpoint_cannot_be_stored`. Both fail without the fix.

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_disk_that_fills_up_during_a_call_locks_no_deposit`.
