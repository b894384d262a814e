# F853: a restore makes revoked keys valid again

**Found by** reasoning in the journal, and reproduced on a real replica by a model-run audit of the suspected bugs.

**Symptom.** A validator was replaced after the backup. After the restore and `network accept-restore`, the replica accepted a poll with the revoked certificate.

**Cause.** The revocation is a ledger entry, and is lost like any other. The manual tells the operator to repeat the replacement, which then revokes both generations
([F02](F02-reissued-generation.md)).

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

## Key epochs

The claim that no complete fix exists was wrong. It assumed that the restore must find out which keys were revoked. It can revoke all of them.

`network reissue-keys` works offline, and gives every member new keys of one generation, which is above the Unix time and every known generation. It writes that epoch into each configuration. From its first
moment, a replica refuses certificates below the epoch, and signed requests of members below it. `accept-restore` commits the new members. A validator whose directory is absent gets a discarded key.
`lost_revocations.py`, `committed-validators.json` and both expected failures are deleted.

| Option | Why not |
|---|---|
| One command that appends the members to the backup's log | It must write an entry for each rules version, and does not cover a surviving disk that wins, or `--accept-data-loss`. |
| A new authority | Every contributor needs a new invite, and validators' signing keys stay valid. |
| Reissue in `accept-restore` | The old keys are valid until then. |
| A marker file as the proof for `backup restore` | It goes stale in copies of the directory that never start. |
| Compare the epoch with the backup's | A second restore of the same backup passes, whatever was revoked in between. |

`backup restore` therefore refuses keys that are older than 24 hours. `--keep-keys` remains for seeding one replica.

**Limits.** `--accept-data-loss`, a disk snapshot and a second restore within 24 hours do not enforce the manual's step. The epoch needs an operator's clock that is not behind the last lost replacement.
The reissue overwrites proxy URLs in `replicas` and in the invite with each replica's own address.

**Cost.** One more step, and a copy of four files to each machine.

**Removed tests.** Commit 2e709a88 ("Confirm backups, reissue keys for a restore, delete abandoned secrets") removed `test_restore_limits.py`.
