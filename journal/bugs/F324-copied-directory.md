# F324: a copy of the state directory took over a running turn

**Found by** an independent, model-run test of the clients (promises K7 and T15).

**How it showed.** The original waited, and the copy, which lacked the model, paid a fee.

**Cause.** The copy had the same device id and a higher sequence number, so it looked like a restart.

**Fix.** The id also depends on the change time of the directory's lock file, which no copy preserves. The host name was rejected, because containers change it at a restart.

**Cost.** After a `chmod` or `chown` of that file, a restart waits for one lease. A cloned disk image still counts as a restart.

**Test.** `test_copy_of_a_directory_is_another_device` in `tests/contributor/test_state_recovery.py`.

## Found in the fix

An independent, model-run attempt to break it showed that a `chown -R` before a restart, which container entry points often run, cost the turn and a fee. The id now depends on the lock file's inode
and modification time instead. A copy on another file system that keeps both counts as a restart. The same test now includes a `chmod`, and fails without this.
