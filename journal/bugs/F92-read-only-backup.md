# F92: a read-only backup could be neither verified nor restored

**Found by** an independent, model-run test of backups (the reproduction `read_only_backup_cannot_be_restored`).

**How it showed.** On a read-only mount, both commands failed with "Read-only file system: 'backup/lock'".

**Cause.** They opened the lock file for appending, and `verify` constructed a `BlobStore`, which writes.

**Fix.** They take a shared lock on a read-only descriptor, and read the files directly. A copy without a lock file needs
no lock. Skipping the lock altogether would let a concurrent `create` change the log during a restore.

**Cost.** None.

**Test.** `operator/test_backup_files.py::test_verify_and_restore_only_read_the_backup`.
