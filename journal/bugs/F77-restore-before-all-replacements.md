# F77: a backup from before the replacement of all replicas was unusable

**Found by** an independent, model-run test of backups, with the reproduction `restore_after_replacing_all_replicas_is_unusable`.

**How it showed.** After the restore, `network status` exited with 0, but `accept-restore` failed with "head signer is not a replica
of the network". `payouts` and `replace` failed too, so the lost replacements could not be repeated.

**Cause.** These commands read the signed head only to obtain a checkpoint, and the restored ledger named no running replica's key.

**Fix.** They read `/v1/network` or `/v1/status`, which carry the same checkpoint and are authenticated by the certificate, like
everything else that the commands use. `network status` reports `replacement_lost` for each such replica.

**Rejected.** Accepting heads of unknown keys would remove the proof of a lie for every client.

**Cost.** None. Contributors and validators get heads again once one replacement has been repeated.

**Test.** `tests/end_to_end/test_revocation.py::test_backup_from_before_the_replacement_of_all_replicas_is_usable`.
