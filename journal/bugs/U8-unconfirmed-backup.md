# U8: a stale backup exited with 0

**Problem.** [F926](F926-silent-stale-backup.md) asked only the source replica. A replaced or stopped one got a warning, and one that lagged without knowing it got none, so a schedule repeated stale backups.

**Fix.** One rule replaces five cases. The command first gets the newest entry from a majority, and the backup must contain that entry's hash. Otherwise it exits with 1, but keeps the files,
which can be the only copy of a lost history. It copies again after 0.5 and 5 s, because a majority can commit without this disk. `--offline` asks nobody.

**Rejected.** The public ports, which a replica's configuration does not list. Comparing only indexes, which accepts another history.

**Cost.** The command needs the replica's TLS key, and reads the copied log once more. Without a majority it waits 12 s or more. A single replica must reach its own internal URL.

**Test.** `tests/end_to_end/test_stale_backups.py`.
