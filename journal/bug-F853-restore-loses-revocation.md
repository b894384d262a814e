# F853: a restore makes revoked keys valid again (open)

**Found by** reasoning in the journal, and reproduced on a real replica by a model-run audit of the suspected bugs.

**Symptom.** A validator was replaced after the backup. After the restore and `network accept-restore`, the replica accepted a poll with the revoked certificate.

**Cause.** The revocation is a ledger entry, and is lost like any other. The manual tells the operator to repeat the replacement, which then revokes both generations
([F02](bug-F02-reissued-generation.md)).

**No fix was built.** If the operator's directory is as old as the backup, nothing records the revocation, so no fix is possible. A current directory has it in `issued-validators.json`,
and could repeat it. The keys would still be valid from the replicas' start until that command, and a restored network may have to run on an old replica's keys to elect a leader.

**Test.** `tests/end_to_end/test_restore_limits.py::test_revoked_validator_stays_revoked_after_a_restore` is expected to fail.
