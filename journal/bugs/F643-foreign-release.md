# F643: a replica with a lost history released the blobs of the running one

**Found by** an independent, model-run test of the operator's tools (the reproduction `lost_history_releases_blobs`).

**Symptom.** After a disaster recovery, one replica returned with its old disk. The link between the other two failed for 4 s during a submission.
The version was saved with its segment on one disk, no status showed that, and the loss of that disk lost the version.

**Cause.** A replica without a leader believed any peer's [release index](../blob-retention.md). For a blob that it never knew, the old disk answered with the length of its own, longer history.
The follower appended the entry without its blob, passed the index on, and would have repaired it only at that length.

**Fix.**

- Only the leader's release admits an entry to the log. Another peer's covers only a blob that the log already names, because an election may need that.
- At its first contact with a leader, a follower discards every release above that leader's commit index, and asks again.
- A new leader discards every release beyond its own log. If a blob is then missing, it steps down and repairs it.
- A replica that knows of its conflict answers with index 0, for followers of earlier releases.

A release that remains covers only committed entries, or expires with the leader's first commit.

**Rejected.** Only omitting the index after a history conflict: a replica detects that only when a leader contacts it. Comparing the hash of the entry that names the blob:
an entry before the fork is in both histories, and only one of them may have released it. Both would also need every peer to run this release.

**Cost.** After a leader change, a replica that is catching up may ask again for blobs that it had skipped. A foreign index can remain in the stored `release_index`.
The replica then voids a pending turn whose segment every peer denies having, as after [a lost log](F06-catching-up-survivor.md), instead of waiting for a backup.

**Tests.** Four cases in `tests/replica/test_foreign_releases.py` fail without the fix. Another shows that a survivor which discards its releases still recovers from a disaster.
In the reproduction, both healthy replicas now have the segment.
