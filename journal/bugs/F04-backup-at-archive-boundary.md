# F04: a backup that ends with an archive entry could not rebuild the head

**Found by** independent, model-run tests of archives and of backups (the reproduction `backup_lacks_archive_boundary`).

**How it showed.** A backup was taken after an interrupted `mirror archive`, and passed `backup verify`. After a restore
with the archive down, every replica had every segment, and none could serve the head.

**Cause.** The stored commit index is a lower bound, and excluded the archive entry. The backup therefore had the old
segments and not the new boundary's checkpoint. The restore committed the entry, and the rebuilder took any checkpoint
at or below the boundary only from the archive.

**Fix.** The rebuilder replays local segments whenever they reach stored weights. That also rescues existing backups.

| Rejected | Why |
|---|---|
| Copy the boundary's checkpoint too | It does nothing for existing backups, and is redundant with the replay. |
| Continue to the parent after every archive error | One request could replay the whole archive. A rebuild skips one absent or corrupt checkpoint, and no second. |

**The same mistake elsewhere.**

- A last entry that reverts to an archived version needed its checkpoint only "if the source has it". `create` and
  `verify` require it. `restore` still accepts an older backup without it, because the ledger is better than nothing.
- A log that lost its last write and then entered a higher term counted as a successor, and overwrote the backup that had
  the write. `create` refuses that for a single replica, and after a cold start. In a cluster, a regular leader may
  replace an uncommitted entry, and refusing would stop scheduled backups for good. The old log is then kept as
  `replaced-log-TERM-INDEX.sqlite`, since a start with `--trust-disk` looks the same.
- A salvaged log has no commit index, so its backup demanded every released blob. The commands infer the index from the
  entries. `create` still fails if the prefix does not prove the release of a blob that is already deleted.

**Cost.** After such a restore, one replica replays the archived segments once. `create` fails between a revert to an
archived version and the arrival of its checkpoint. After a cold start that replaced an uncommitted last entry of the
backup, the operator needs a new directory.

**Tests.** `end_to_end/test_base_checkpoints.py::test_backup_that_ends_with_an_archive_entry_rebuilds_the_head` and
`::test_backup_requires_the_checkpoint_of_a_revert_in_the_last_entry`, `operator/test_backup_files.py`, and
`end_to_end/test_rebuild_faults.py::test_one_corrupt_checkpoint_in_the_archive_is_skipped`.
