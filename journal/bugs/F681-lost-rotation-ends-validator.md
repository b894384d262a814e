# F681: a repeated rotation left the restored chain without a validator

**Found by** an independent, model-run attempt to break the fix of [F486](F486-recovery-instructions.md), as a lead. A run of real processes reproduced it.

**How it showed.** A restore lost the network's first rotation, and the old dataset had been deleted, as the manual says. The validator exited in step 3 of the recovery.
After step 5 had repeated the rotation, the chain stayed stalled. `network status` still asked for the old dataset, by its hash.

**Cause.** A validator took a missing dataset of the genesis record for a wrong configuration. The leader kept its last report until its next poll.

**Fix.** A validator that has a rotated dataset waits, and its report names the repetition. The leader shows a report only while the ledger commits to the
dataset of the report's time. A running validator repeats its report every second.

**Rejected.** Only a restart in step 5: the status would still name the wrong remedy. Waiting in every case: a wrong path in a new network should fail the start.

**Cost.** A validator that has exited for another reason is shown as offline after a rotation, without that reason.

**Test.** `tests/operator/test_lost_rotation.py`.
