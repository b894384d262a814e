# F687: after an interrupted `mirror archive`, no replica of an idle ledger could be backed up

**Found by** an independent, model-run test of the operator's tools (the reproduction `interrupted_archive_blocks_backups`).

**How it showed.** The command was killed after it had recorded a second boundary, and no entry followed. `backup create` failed on all three replicas for a missing checkpoint.

**Cause.** A backup follows the stored commit index, which excludes the last entry, and required the earlier boundary's checkpoint. A replica deletes that as soon as it has applied the entry.
The test of [F04](F04-backup-at-archive-boundary.md) had only a first boundary, whose predecessor is a blob.

**Fix.** If an archive entry follows the stored commit index, and the earlier base checkpoints are absent, `create`, `verify` and `restore` use those of the new boundary.

**Rejected.** Delaying the deletion: it does nothing for a replica that is already in this state.

**Cost.** In that state, the checkpoints are hashed once more. An earlier release cannot restore such a backup.

**Test.** `test_backup_uses_the_new_base_if_the_last_entry_deleted_the_old_one` in `tests/end_to_end/test_base_checkpoints.py`.
