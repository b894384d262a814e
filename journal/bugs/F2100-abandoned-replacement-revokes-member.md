# F2100: `accept-restore` revoked a healthy member after an abandoned replacement

**Found by** reading, in an independent, model-run test of late fixes, and then reproduced on three real replicas.

**Symptom.** A `network replace` timed out before its commit, and was not repeated. A later `accept-restore` gave that replica a discarded key, so it exited, and two replicas remained. A validator was revoked too.

**Cause.** `issued-*.json` was written before the commit, and `accept-restore` reads a generation there that the ledger lacks as a lost revocation ([F1713](F1713-second-recovery-revives-key.md)).

**Fix.** That file is written just before the successor's directory appears. Until then, the plan's file reserves the generation, as it already did.

**Cost.** If the replacement did commit, its command failed, and a restore then lost it, the old keys are valid again. The command had reported no revocation, and `accept-restore` names each unfinished replacement.

**Test.** `tests/end_to_end/test_abandoned_replacement.py`.
