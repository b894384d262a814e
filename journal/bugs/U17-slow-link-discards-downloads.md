# U17: a follower on a slow link discarded most of its downloads

**Symptom.** At 25 kB/s, a follower filled its link, stored almost nothing, and reported `no peer supplies blob` although both peers had it.

**Cause.** Four downloads shared the link, so one TLS record of 16 kB took about as long as the read timeout of 3 s.
Each timeout counted as the peer's failure, and the next attempt had the same timeout. A graceful TLS shutdown also kept receiving the abandoned body.

**Fix.** A timeout within a body, or an expired time slice, aborts the connection and multiplies one shared factor by 4, up to 16.
The factor multiplies the timeouts and the time slice, and divides the number of workers that start downloads. A fast download divides it again.
A timeout before the headers does not raise it, because a paused peer would then delay every fetch.

**Measurement.** Three replica processes. A follower lacked 6 segments with 1.04 MB, and reached both peers through one TCP proxy of 25 kB/s, which needs 42 s for them.
The proxy interleaved its connections in packets of 1,500 bytes, or in chunks of 64 kB, which models a long queue. Each cell has three runs. Old and new code ran side by side, for at most 120 s.

| Unit | Code | Seconds | Stored, MB | On the link, MB | Connections |
|---|---|---|---|---|---|
| 1,500 bytes | Before | 120, 120, 120 | 0.21, 0.21, 0.21 | 3.00, 3.00, 3.00 | 237, 236, 235 |
| | After | 54, 54, 54 | 1.04, 1.04, 1.04 | 1.35, 1.35, 1.35 | 74, 74, 74 |
| 64 kB | Before | 120, 120, 120 | 0.20, 0.05, 0.15 | 3.00, 2.94, 2.98 | 579, 573, 583 |
| | After | 77, 120, 110 | 1.04, 0.75, 1.04 | 1.93, 2.95, 2.76 | 245, 478, 409 |

The old code completed no segment in any run. The parts of the fix were not measured separately.

**Limit.** With the long queue, half or more of the link is still wasted. In two traced runs, the fetcher made about 20 attempts, of 220 connections.
The others are probably reconnections of consensus and of the upload feed, whose timeouts are fixed. The proxy also keeps sending what it has buffered for an aborted connection.

**Test.** `replica/test_repair.py::test_slow_link_keeps_what_it_transfers`.
