# F1083: slow replicas elected no leader

**Found by** [fault runs](../slots-under-attack.md) on overloaded cores. Three of them had no leader for up to two minutes. That the causes below explain those runs is not established.

**Symptom.** In the simulator, with 800 ms for each message, five replicas elected nobody in 120 s.

| Cause | Fix |
|---|---|
| A round of pre-votes ended after 0.7 to 1.4 s, and a later reply did not count. | A candidate measures the round trip from every reply, also a late one. Its timeout is at least twice that, up to 11.2 s. |
| A leader stepped down when its newest answered request was 0.7 s old. | It keeps its campaign's timeout, until its quorum has answered quickly for 11.2 s. |
| A connection had 2 s for three round trips. | An attempt has 10 s. Another starts every 2 s beside it, so a healed partition reconnects as fast as before. |
| The ping of an idle connection between two followers allowed a round trip of 1 s. | An idle sender writes a pong every second. |
| A blob's download had 2 s for its handshake. On real processes, a leader was elected, but no submission committed. | It has 6 s for a peer to which consensus is connected. |

A follower keeps the short timeout, because a delay does not widen the gaps between heartbeats. No lease or read depends on these timeouts: reads wait for a quorum contact, and ledger time advances only with one.

**Rejected, by reasoning.** A backoff after each failed election also grows during a partition, and would delay the election after it. A leader that kept measuring would stay behind a growing queue, where another replica can do better.

**Result.** In the simulator, 3 and 5 replicas converged under one leader within 16 s at round trips of 1.6 s, and within 37 s at 4 s, on 4 seeds each. At 8 s, one of 8 runs had not converged after 120 s.
Three real processes behind proxies with round trips of 1.6 s elected a leader in 18 s, kept it, and paid a turn. With 2.5 s, the election took 27 s, and a turn was paid too.

**Cost.** A leader that was elected with slow peers notices a partition later, after up to 11.2 s. A download from a peer that has just paused waits 6 s for its handshake instead of 2.

**Limit.** By reading, a connection's heartbeat and a download's first byte need a round trip below 3 s.

**Tests.** `tests/consensus/test_missing_leader.py`, `tests/consensus/test_slow_peers.py`, and `test_fetch_waits_for_the_slow_handshake_of_a_connected_peer` in `tests/replica/test_repair.py`.
