# F693: the status gave a wrong remedy after a lost successor had ended a member

**Found by** an independent, model-run attempt to break the fix of [F684](F684-second-history-revokes-leader.md) (the reproduction `returning_successor_hides_history`).

**How it showed.** A recovery on the original keys lost a replacement. The successor's machine then booted with its disk, and the running predecessor exited as replaced, at every start.
`network status` advised starting it, and did not mention the disk with the lost history.

**Cause.** Replicas adopt a higher generation from its certificate. The status asked only the ledger's addresses.

**Fix.** It reports `replacement_lost` for an unreachable replica of which its serving peers know a higher generation than the ledger. The remedy is `accept-restore`, which finds the successor and names the conflict.

**Kept.** The predecessor still exits, so the reproduction still exits with 1. The successor's certificate proves that the operator revoked it, and one index must not vote from two processes.
Refusing the successor instead would end the recovery of [F77](F77-restore-before-all-replacements.md).

**Cost.** One more read in `network status` while a replica is unreachable.

**Test.** `test_status_names_the_lost_successor_that_has_ended_a_member` in `tests/end_to_end/test_lost_moves.py`.
