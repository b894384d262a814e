# F203: a repeated disaster recovery ignored the newer backup

**Found by** an independent, model-run test of the operator's tools (the reproduction `newer_backup_loses_to_first_restore`).

**How it showed.** The operator recovered from a daily backup, found an hourly one, and repeated the steps with the other disks
kept. The older history served, `accept-restore` succeeded, and the replica with the newer backup exited with a traceback.

**Cause.** The first recovery had committed entries of its own, so there were two committed histories. The manual said to keep
every disk.

**Fix.** This is a refusal: the newer backup does not win by itself. A replica whose committed entries conflict with a leader's
keeps its disk, stops voting and serving, and reports both remedies in its log and status. `network accept-restore` refuses
meanwhile. The manual says which disks to move aside.

**Rejected.** To the replicas, this is the state of [F201](F201-returning-lost-history.md), where the running history must
win. Dropping a history that has only `Rejoin` entries would cover the reproduction, but no recovery that reached
`accept-restore`. Stopping all replicas would let one old disk stop the ledger. An exit with a clear message is invisible to
the operator's commands.

**No safe automatic fix exists.** Take one set of disks: two replicas run history A, and one holds history B, which forked from
it. A majority that is ACTIVE may have confirmed a withdrawal in A a moment ago, and B has confirmed entries too. A rule that selects B
discards those of A, and lets one returning disk undo a majority's commits. Selecting B only while A has no request is no way out: the
replica with B cannot know that without first stopping the majority, the documented recovery commits `accept_restore` at once, and
clients hold checkpoints of A from its first entry on. The two cannot be merged, because each may have a child of the same version.
One history loses confirmed entries whatever happens, and only the operator knows which payments have left.

**The last write.** A log does not know that its last write is committed, so the leader replaced it like any uncommitted entry. But a cold start is unanimous, and the newest log wins it. If the first conflicting entry is a cold start of a later term,
this log was therefore absent from it, and its end may be committed. The replica now reports two histories, if it was restored or its keys were ever reissued, and its log is not damaged.

The first version had no such condition. It stopped an honest replica in 1 of 300 seeds of each of the schedules `moved_replica` (120) and `salvaged_log` (271), with ends that were never committed.
The second still included a log whose loss was accepted, and stopped the recovery of `test_stale_log_page.py`, whose damaged log ends in a replaced entry.
A disk that returns after a recovery with `--keep-keys` has the same state as those, so it still drops that write. After a real recovery, such a rare replica waits until its `data/` is moved aside.

Only the recovered replicas know of such a recovery, so their cold start's `Rejoin` would have to record it. A trial encoding showed that a fourth field changes the bytes of every existing `Rejoin`, also with `omit_defaults`,
and that the present decoder drops it. Followers compare digests of those bytes, so replicas of two releases would report two histories. That needs a new entry format, and was not built.

**Cost.** One field in the status. The process keeps running, so monitoring must read `network status`.

**Test.** `tests/end_to_end/test_history_conflicts.py`, which also follows the remedy. That the newer backup wins by itself is an expected failure there.
It also has a backup whose only conflict is its last write. `tests/consensus/test_absent_disks.py` has the returning disk, with an expected failure for `--keep-keys`.
