# F29: a leader that could not commit kept leading

**Found by** two independent, model-run tests, of disks and of the record of clients' requests, with the reproductions
`hung_leader_disk_stops_commits` and `leader_that_cannot_commit_keeps_leading`.

**Symptom.** The leader proposed a submission whose segment no follower could fetch, because its disk hung or its internal
port refused new connections. Nothing committed for the 60 s that were observed, beside a healthy majority.

**Cause.** Check-quorum counts replies, not progress. A handover needs a committed log, so it could not complete either.

**Fix.** `CommitTimer` makes the leader step down if its log has had uncommitted entries for 10 s, and no majority has made
progress in that time. The followers withheld the entry, so they elect one of themselves, and the holder uploads again.

- Progress is a new acknowledged index, or 256 KiB of fetched blobs, which followers report in their replies. So a large
  transfer deposes nobody, and a trickle does not count.
- Hashing and syncing a segment reports nothing, so the timeout grows by 1 s for each 20 MB of `max_upload_bytes`.
- Each expiry doubles that replica's timeout, until 30 timeouts have passed without one. Without this, disks that need 15 to
  30 s for a write committed nothing in 600 simulated seconds.
- The timer is in the node, so it also covers a leader that cannot commit its first entry.

The fetcher had the same mistake: any byte within 3 s kept it with a slow leader. A download that falls a time slice behind
1 MB/s continues at the next peer. The slice starts at 3 s, and doubles in each round in which no peer completes the blob. A
slow peer never counts as "no peer supplies it", which would change how the replica votes.

**Rejected.**

- Counting the bytes that the leader serves: socket buffers hide a slow transfer, and a follower may fetch from another peer.
- Stepping down only if a majority of followers answers: after a restart, a follower cannot connect to the blocked port, but
  still receives heartbeats, and so never campaigns.

**Cost.** Commits stop for the timeout and an election: with the hung disk, a funding had committed after 13 s. A leader also
steps down when that cannot help, as with one replica down and another frozen. A follower of an older release reports no
bytes, so during an upgrade a transfer that outlasts the timeout causes an election. `AppendReply` has a new trailing field.

The first reproduction ends early after the fix, because it does not expect the new leader's `segment_missing`. A copy that
accepts this one answer fails before the fix, and passes after it.

**Tests.** `tests/consensus/test_commit_timer.py`,
`tests/replica/test_repair.py::test_fetch_leaves_a_slow_leader_and_returns_only_if_needed`, and the
[schedules](../fault-schedules.md) `blocked_port` and `frozen_disk`.
