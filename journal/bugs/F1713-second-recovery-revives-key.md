# F1713: a second recovery made a revoked key valid again

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** After a disaster recovery, a leaked validator was replaced. A second restore within 24 hours, or the remedy that a replica printed for
two histories, let it accept a turn again.

**Cause.** The guard tested only the age of the reissued keys. `accept-restore` then committed the same file of members again, with the key that had
been revoked since. The printed remedy predated key epochs.

**Fix.** There are two cases. If the continued log already has the epoch, the old keys would be valid from the start, so `backup restore` and
`--accept-data-loss` refuse. If it lacks the epoch, no validator is admitted before `accept-restore`, which now gives a discarded key to each
validator whose issued generation exceeds the ledger's, and refuses if a replica was replaced since the reissue. That also repeats a validator's
revocation after `--keep-keys` or a disk snapshot. The printed remedies name `reissue-keys`.

**Rejected.** A marker beside the configuration, written when a replica first serves under an epoch: the systemd unit makes that directory read-only,
and the operator's copy never starts. [F853](F853-restore-loses-revocation.md) had rejected `issued-validators.json`, because it also records a
replacement that never committed. But the operator wanted that key revoked too, and the command names the validator to replace.

**Replicas, without `reissue-keys`.** After `--keep-keys` or an unnoticed snapshot, `accept-restore` said nothing of a replica's lost revocation. It now gives that replica a discarded key too, if the others are a healthy majority
and its successor does not run. Otherwise the key would stop the ledger or the successor, so the command names the replica and says that its earlier keys are valid.

**A successor that runs.** A discarded key would stop it, but its own does not. `replace` now stores the committed member beside its address, and `accept-restore` commits that again if exactly that generation answers, and a majority is healthy.
A successor that does not run still gets a discarded key, because another copy of the directory may have revoked it too.

**A successor without that record.** 0.4.0 stored none, nor does a `replace` that is interrupted after it has written the directory. `accept-restore` now asks the running replica for its `public_key`, a new field of its status.
The revoked predecessor could claim any generation there, so a new client asks, and the key counts only if the certificate that answered has the issued generation.

**What remains.** No rule can revoke a key before `accept-restore`. The restored replicas have exactly the disks and keys that they had before the revocation, when they had to admit it, and only the operator's directory knows better.
Nor does another operator directory know a replacement that it did not make, and without a majority of the others, a discarded key would stop the ledger.

**Not built: committing the member in an unfinished replacement's plan.** If its directory was written, the case above covers it. Otherwise the plan looks the same whether its entry was committed and lost, or never
committed, and committing it then ends a healthy replica, which was [F2100](F2100-abandoned-replacement-revokes-member.md). The command names that replica, and `network replace` revokes its keys.

**Cost.** Both commands read the log once more. After `--keep-keys`, a validator whose replacement was lost is absent until it is replaced again.

**Test.** `test_restore_without_new_keys_repeats_a_lost_revocation` and `test_keys_of_an_earlier_recovery_do_not_serve_another` in
`tests/end_to_end/test_recovery_keys.py`, and `test_restore_without_new_keys_commits_the_running_successor`. Its remainder has the expected failure of that file.
