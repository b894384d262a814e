# F1790, replacement: a power loss during `network replace` stops the ledger (open)

**Found by** [the simulator](../deterministic-simulation.md). An independent, model-run test of the operator's tools saw it in 5 of 22 rounds on three real replicas.

**Cause.** A replica that has the uncommitted entry refuses the old process, and the successor does not run yet. After a power loss, a leader needs [all replicas](F1789-reboot-waits-for-all.md).

**Remedy.** Repeat the command and follow its message. That resumed the ledger each time, without a loss.

**Tried.** No fix. Accepting the old process until the entry is known to be committed would let a revoked key vote, since a rebooted replica may not know of the commit.

**Test.** `test_ledger_resumes_after_a_power_loss_during_a_request` in `tests/replica/test_stopped_ledger.py`, expected to fail for a replacement.
