# F484: a damaged log in a backup blocked every later backup there

**Found by** a developer, as a lead. The test below reproduced it.

**How it showed.** After one damaged page of the backup's log, each `backup create` failed with `cannot read log`, and the
directory could not be restored either. A damaged blob or checkpoint was copied again.

**Cause.** `create` reads the old log to check that the replica has lost none of its entries.

**Fix.** If the old log is damaged, or unreadable twice, `create` renames it to `damaged-log-N.sqlite` just before it installs the
new one, and warns. It deletes nothing, so entries that only the damaged file has can still be salvaged. A log of an unknown
format is refused as before.

**Cost.** That run cannot notice that the replica has lost entries.

**Test.** `tests/operator/test_backup_files.py::test_damaged_log_is_set_aside_and_does_not_block_later_backups`.
