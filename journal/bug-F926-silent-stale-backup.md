# F926: a stale backup was written without a message

**Found by** an independent, model-run test as a lead, and reproduced on three real replicas.

**How it showed.** `backup create` exited with 0 and no warning for a replica that was replaced, or had another history than the leader.
The backup of the replaced one had 5 of the ledger's 8 entries, and a schedule would have repeated it indefinitely.

**Cause.** The command reads only files, which do not show that a log is behind.

**Fix.** It first requests `/v1/replica` at the address that the replica binds. After a conflict, or if a successor answers, it writes the backup and exits with 1.
If the replica does not answer or is not `current`, it warns.

**Rejected.** Writing nothing, because such a log can be the only copy of a lost history. Exiting with 1 for a stopped or recovering replica,
whose backup is a documented step of a recovery.

**Limits.** A replaced replica exits. Unless its successor runs on the same machine and port, it looks like a stopped one, and gets only the warning.
A follower that lags without knowing it gets none. `network status` shows both.

**Cost.** One request, with a timeout of 5 s. The Python function `create_backup` is unchanged.

**Test.** `tests/end_to_end/test_stale_backups.py`.
