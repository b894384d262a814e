# F385: followers waited for a commit index that a disaster had lost

**Found by** an independent, model-run attempt to break the fix of [F50](F50-stale-log-page.md) (the reproduction
`followers_wait_for_lost_commit_index`).

**Symptom.** Two disks were lost. The survivor led until it read a damaged entry, and was then started with `--accept-data-loss`.
Both followers had kept running. They applied the whole log, but stayed `catching_up` and answered 503.

**Cause.** A new process serves once it has applied the commit index, and an entry of at least the term, of the first request that a
leader sent after hearing from it. The salvaged log ended far below that commit index.

**Fix.** The replica compares the pair of term and index, so an applied entry of a later term suffices. That admits no stale read:
without a loss, every entry of a later term follows all that was committed in the request's term, so both conditions are equivalent.
They differ only if committed entries were lost.

**Rejected.** Replacing the stored request in each higher term is safe too, but it changes ordinary restarts: each election would raise
the index that a follower must reach.

**Cost.** None.

**Test.** `tests/replica/test_log_loss.py::test_running_followers_do_not_wait_for_a_lost_commit_index`. Without the fix, the followers
serve only once the new log has grown to the lost commit index.
