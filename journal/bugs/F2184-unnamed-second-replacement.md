# F2184: `accept-restore` did not name an unfinished second replacement

**Found by** reading, in an independent, model-run test of the ledger's fixes, and then reproduced on three real replicas.

**Symptom.** A replica was replaced, a second `network replace` of it failed before its commit, and a restore lost the first. `accept-restore` committed the running successor again ([F1713](F1713-second-recovery-revives-key.md)) and printed no warning, although the operator had wanted to revoke that key.

**Cause.** The warning of [F2100](F2100-abandoned-replacement-revokes-member.md) was the last branch of a chain, so it appeared only for a member with nothing else to repeat.

**Fix.** It appears for each member that has a replacement plan. The successor is still committed, because that revokes its predecessor, and the failed command had reported no revocation.

**Cost.** None.

**Test.** `test_abandoned_replacement_of_a_running_successor_is_named` in `tests/end_to_end/test_abandoned_replacement.py`.
