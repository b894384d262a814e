# F2182: with long round trips, leaders stepped down under load

**Found by** an independent, model-run test of the fix of [F1083](F1083-no-leader-on-overloaded-cores.md).

**Symptom.** With a constant round trip of 1.2 to 2.7 s between real replicas and two contributors, 2 to 5 leaders stepped down in 180 to 240 s. Idle replicas kept theirs.

**Cause.** The commit timer of [F370](F370-narrow-leader.md) called an entry delayed after a fixed 2 s. An entry with a blob takes four round trips: the append, two handshakes and the request. At 1.6 s, that measured 6.4 s. [F2183](F2183-handshake-uses-time-slice.md) made some take longer.

**Fix.** The threshold is at least eight round trips, and the commit timeout grows by the same amount. The other four are a margin for TCP's slow start, which the test's proxies lack. The round trip is the term's minimum to a quorum, so a later queue on a narrow uplink does not raise it. Nothing changes up to 250 ms.

**Rejected, by reasoning.** The campaign's round trip is that of the slowest peer, even if a fast majority exists.

**Result.** One run for each cell, on a shared machine, with F2183 fixed too.

| Replicas | Round trip | Duration | Step-downs before | After |
|---|---|---|---|---|
| 5 | 1.2 s | 180 s | 3 | 0 |
| 3 | 1.6 s | 150 s before, 240 s after | 3 | 0 |
| 3 | 2.0 s | 240 s | 2 | 0 |
| 3 | 2.7 s | 240 s | 5 | 0 |

**Cost.** A leader that cannot commit stays longer: 21 s instead of 10 s at round trips of 1.6 s. F370's runs with `tc` were not repeated.

**Limit.** By reading, a delay that begins within a term still costs one election, because only the next term's minimum includes it.

**Tests.** In `tests/consensus/test_missing_leader.py`, `test_leader_stays_while_each_blob_takes_four_round_trips` fails without the fix. `test_slowly_elected_leader_that_cannot_commit_steps_down` bounds the cost.
