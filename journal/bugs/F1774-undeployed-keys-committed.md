# F1774: `accept-restore` committed keys that were never deployed

**Found by** an independent, model-run test of backups.

**Symptom.** After a recovery that was begun and not needed, any later `accept-restore` revoked the running replicas, and left the ledger without a
leader.

**Cause.** The command committed whatever `reissued-members.json` held.

**Fix.** It does so only if a majority of the replicas runs with that generation. Otherwise it names the file, and keeps the current keys.

**Cost.** One status request to each replica.

**Test.** `test_keys_that_were_never_deployed_are_not_committed` in `tests/end_to_end/test_recovery_keys.py`.
