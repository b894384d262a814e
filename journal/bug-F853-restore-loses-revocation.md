# F853: a restore makes revoked keys valid again (partly fixed)

**Found by** reasoning in the journal, and reproduced on a real replica by a model-run audit of the suspected bugs.

**Symptom.** A validator was replaced after the backup. After the restore and `network accept-restore`, the replica accepted a poll with the revoked certificate.

**Cause.** The revocation is a ledger entry, and is lost like any other. The manual tells the operator to repeat the replacement, which then revokes both generations
([F02](bug-F02-reissued-generation.md)).

**No complete fix is possible.** If the operator's directory is as old as the backup, nothing records the revocation. Even with a current one, the keys are valid from the replicas' start until the operator's first command.

**Partial fix.** Under rules version 3, `accept-restore` replaces a validator with a discarded key if a committed generation exceeds the ledger's. There are two sources:
`committed-validators.json`, which `network replace` writes after its commit, and the certificates that the running replicas have seen since their start.
On three real replicas, the revoked validator kept running without the fix. With it, the process exited for each source, and a repeated replacement accepted a turn.

**Rejected.**
- `issued-validators.json`, which a prototype used. It also records a replacement that never committed, so the only working validator could be revoked.
- Restoring the lost successor's key, which another lost entry may have revoked.
- Revoking replicas. A restored network can need an old replica's keys for its majority.

**What remains.** Replicas, the time before `accept-restore`, and a validator whose replacement neither source has. Earlier releases did not write the file.
A replica keeps the certificates only in memory, and a refused successor exits. An independent, model-run test restarted the replicas before `accept-restore`,
which then revoked nothing. The manual had omitted that condition. Storing the generations would change what a replica trusts after a restore, and was not tried.

**Cost.** The lost successor is revoked too. It got no jobs before either. The validator is absent until the operator repeats the replacement.

**Test.** `tests/end_to_end/test_lost_revocations.py`. Two tests in `tests/end_to_end/test_restore_limits.py` are expected to fail: for a replica, and for an old operator directory.
