# F1908: an intact backup that root had made was called corrupt

**Found by** an independent, model-run test of the operator's tools. It is part of F1790.

**Symptom.** As the replica's user, `backup verify` said that 2 of 2 blobs were missing or corrupt, and `backup restore` failed.

**Cause.** Blobs have mode 600, and any read error counts as damage. The manual named the user only for the restore.

**Fix.** Every backup command first tests whether it may read the log and a blob, and otherwise names the remedy. The manual names the user. The mode
stays, because a backup has submissions that are not public.

**Cost.** None.

**Test.** `test_backup_of_another_user_is_not_called_corrupt` in `tests/operator/test_backup_files.py`.

**A second case.** An independent, model-run test of upgrades let root update a backup that the replica's user had made. The one tested blob was then usually readable. Every blob and checkpoint is now tested,
at one system call each. `test_backup_that_another_user_has_updated_is_not_called_corrupt` shows it.
