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

## A moved replica

An independent, model-run test of this fix copied a replica's directory and started the copy on the same port. With the old configuration, `backup create`
asked the new process, wrote 7 of 58 entries and exited with 0. It now exits with 1 if the backup ends before the `applied_index` that it fetched first.
A replica can apply an entry before its own disk has it, so the command first waits 5 s and copies again. A disk that stalls for longer causes the same error.
After a second copy, `copied_blob_count` counts only that one. The test is `test_backup_of_a_moved_replica_exits_with_1`.
