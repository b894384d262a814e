# F1133: `--accept-data-loss` made revoked keys valid again

**Found by** an independent, model-run test on real replicas, from a limit of [F853](F853-restore-loses-revocation.md).

| Procedure after the loss of a validator's replacement | The revoked validator |
|---|---|
| Disaster recovery with `--accept-data-loss`, three replicas | Refused |
| Disaster recovery from a disk snapshot, one and three replicas | Refused |
| Only `--accept-data-loss`, as `network status` and the replica's log advise, one and three replicas | Accepted |

**Cause.** Only `backup restore` required reissued keys.

**Fix.** Both commands make the same check, and take `--keep-keys`. Correcting only the advice was rejected, because the
shortest command would still be the unsafe one. Voiding a turn whose blob is lost now needs that second option.

**Limit.** The return to a disk snapshot involves no command, so only the manual asks for new keys then.

**Test.** `tests/end_to_end/test_recovery_keys.py`.
