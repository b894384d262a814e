# F370: a leader with a narrow uplink kept leading

**Found by** an independent, model-run attempt to break the fix of [F315](F315-heartbeats-behind-batches.md) (promise C17).

**How it showed.** With only the leader's uplink at 500 kbit/s, 1,200 redemptions took 63 to 74 s, and one write up to 26 s. Release 6b06b76 changed its leader, and took 9 s.

**Cause.** Heartbeats and health reports bypass the batches, so the leader does not look slow, and every stored entry restarted the commit timeout.
A segment that was served just above 26 kB/s likewise delayed all commits for its whole transfer.

**Fix.** The commit timer also measures how long an entry takes to reach a majority, without their disks. The leader steps down if deliveries of over a fifth of the timeout
have recurred for a whole timeout, or if blobs take 12 timeouts while the followers together fetch less than 1 Mbit/s. A follower that only catches up on committed entries does not count,
because no other leader would be faster. The doubled timeout lasts as long as deliveries are late, so a network whose links are all narrow stops changing its leader.

**What failed.** The first fix required one entry to wait for the whole timeout. Its first run passed, but an independent, model-run attempt to break it kept the leader in 2 of 3 runs:
entries waited 5 to 10 s. With a third of the timeout, 2 of 7 runs kept the leader, and with a fifth, 1 of 6, whose burst was over after 19 s. The fifth was chosen on those runs.

**Result.** Five replicas with `tc`, two new runs for each cell. The earlier runs had a shaper that dropped large packets.

| Uplinks | Redemptions | Before | After |
|---|---|---|---|
| The leader's, 500 kbit/s | 1,200 | Clients give up after 30 s | 10 and 18 s, one election |
| All, 500 kbit/s | 1,200 | Clients give up | Clients give up |
| All, 10 Mbit/s | 4,000 | 41 and 44 s, no election | 23 and 28 s, no election |

The last row's two commits ran on a shared machine, and differ in more than this fix.

**Rejected.**
- A handover: it waits for the backlog to commit.
- Raising the minimum rate of 26 kB/s, which would only move the threshold within one timeout.
- A fixed limit for blobs. At 10 Mbit/s, the two copies of a large model's segment take minutes under any leader.

**Cost.** If all links are narrow, each replica can lose its first terms. Clients that fill such a link can cause an election, which excuses no further fee:
a commit that takes over a second already does.

**Tests.** In `tests/consensus/test_commit_timer.py`, `test_leader_with_a_narrow_uplink_is_replaced_within_five_minutes` and
`test_backlog_deposes_the_leader_until_the_timeout_covers_it` fail without the fix.
