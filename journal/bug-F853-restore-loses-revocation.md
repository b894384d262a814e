# F853: a restore makes revoked keys valid again (open)

**Found by** reasoning in the journal, and reproduced on a real replica by a model-run audit of the suspected bugs.

**Symptom.** A validator was replaced after the backup. After the restore and `network accept-restore`, the replica accepted a poll with the revoked certificate.

**Cause.** The revocation is a ledger entry, and is lost like any other. The manual tells the operator to repeat the replacement, which then revokes both generations
([F02](bug-F02-reissued-generation.md)).

**No complete fix is possible.** If the operator's directory is as old as the backup, nothing records the revocation. Even with a current one, the keys are valid from the replicas' start until the operator's first command.

**A partial fix is left to finish.** In a prototype, `accept-restore` replaced each validator whose generation in `issued-validators.json` exceeded the ledger's, with a discarded key.
The test below then passed, and so did seven cases of `test_revocation.py`. It was not kept, for lack of time to test it on real processes. By reading, that file also records a replacement that never committed,
so the command could revoke the only working validator. It omits replicas, because a restored network may need an old replica's keys to elect a leader.

**Test.** `tests/end_to_end/test_restore_limits.py::test_revoked_validator_stays_revoked_after_a_restore` is expected to fail.
