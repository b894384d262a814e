# F370: a leader with a narrow uplink kept leading

**Found by** an independent, model-run attempt to break the fix of [F315](bug-F315-heartbeats-behind-batches.md) (promise C17).

**How it showed.** With only the leader's uplink at 500 kbit/s, 1,200 redemptions took 63 to 74 s, and one write up to 26 s. Release 6b06b76 changed its leader, and took 9 s.

**Cause.** Heartbeats and health reports bypass the batches, so the leader does not look slow, and every stored entry restarted the commit timeout.
A segment that was served just above 26 kB/s likewise delayed all commits for its whole transfer.

**Fix.** The commit timer also measures the age of the first uncommitted entry. The leader steps down if that exceeds the timeout while nobody fetches a blob,
or 12 timeouts while the followers together fetch less than 1 Mbit/s. A follower that only catches up on committed entries does not count, because no other leader would be faster.
The doubled timeout now lasts as long as entries are late, so a network whose links are all narrow stops changing its leader.

**Result.** A second reproduction, with `tc` at 500 kbit/s and five replicas, once each: 28 s under one leader before the fix, and 20 s with one change of leader after it.
With every uplink that narrow, it took 31 s, with two elections. The longest write took 18 s in all three runs, so the fix helps the later writes, not the first burst.

**Rejected.**
- A handover: it waits for the backlog to commit.
- Raising the minimum rate of 26 kB/s, which would only move the threshold within one timeout.
- A fixed limit for blobs. At 10 Mbit/s, the two copies of a large model's segment take minutes under any leader.

**Cost.** If all links are narrow, each replica can lose its first terms. Clients that fill such a link can cause an election, which excuses no further fee:
a commit that takes over a second already does.

**Tests.** In `tests/consensus/test_commit_timer.py`, `test_leader_with_a_narrow_uplink_is_replaced_within_five_minutes` and
`test_backlog_deposes_the_leader_until_the_timeout_covers_it` fail without the fix.
