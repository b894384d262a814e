# F1790, replacement: a power loss during `network replace` stops the ledger (open, no safe fix)

**Found by** [the simulator](../deterministic-simulation.md). An independent, model-run test of the operator's tools saw it in 5 of 22 rounds on three real replicas.

**Cause.** A replica that has the uncommitted entry refuses the old process, and the successor does not run yet. After a power loss, a leader needs [all replicas](F1789-reboot-waits-for-all.md).

**Remedy.** Repeat the command and follow its message. That resumed the ledger each time, without a loss.

**No safe fix exists.** The entry commits on the two other replicas, and the successor can start only after a person has copied its directory. A power loss in between leaves two rebooted replicas and a third that is down,
which is the state of [F1789](F1789-reboot-waits-for-all.md). Starting the successor first moves that gap to before the commit, since a replica has only one valid key at a time.
If only one replica has the entry, it cannot accept the old process either: the other one may have stored it too, and returned with an old disk. The revoked key would then vote.

**Test.** `test_ledger_resumes_after_a_power_loss_during_a_request` in `tests/replica/test_stopped_ledger.py`, expected to fail for a replacement.
