# The long tests during the fixes

All ran on one 32-core machine beside other tests, mostly at a load average of 25 to 65. [F106](bug-F106-promise-check-coverage.md) has the earlier runs of the promise check.

| Test | Source | Result |
|---|---|---|
| `scenarios/faults.toml` | After the first fixes | No violation in 1,010 faults. Commit delay p95 after a leader's kill, pause and partition: 2.68, 4.77 and 3.25 s. |
| The same | 7c1b63e | No violation. 4.39, 5.72 and 7.06 s. Commit 0b60ef0 had 2.69, 3.83 and 1.07 s, and up to 7.4 s in other runs. Whether the fixes or the load cause the difference is unmeasured. |
| Promise check | ac127b4 | Passed, and detected every mutation. |
| `run-server-faults` | ac127b4 | **Failed:** [F396](bug-F396-onset-of-a-slow-leader-link.md). |
| Both simulators | ac127b4 | No failure in 20,000 seeds each from 41000000, or in 2,000 from 42000000 for each schedule. |
| An independent record of 300 s | 7c1b63e | **Failed:** a paused validator exited with SIGHUP. The shell that had started the test ended during that pause, and two trivial processes reproduced the signal. |
| The same, detached from the shell | 7c1b63e | **Failed** one check of 24,518 attempts: its checker has the fees of rules version 2, and expected 10 for an inconclusive refusal. |
| 103 reproductions of F01 to F111 | ac127b4 | 100 passed. One shows the open F64. One cannot reach its case, because the hung leader now loses its role. One timed out, as below. |
| Their controls | 7c1b63e | 102 passed. That of F64 shows that plain reuse is paid. |
| CI | ac1af4e | **Failed** one test: [F397](bug-F397-exhausted-synthetic-shard.md). |

The reproduction of F08 needs 451 versions. In five of six repetitions, the chain ended at version 382 to 421. That looked like a stall, but in the two whose logs were read, both
contributors had used their million examples, because a faster machine trains more in each turn. With two million each, it passed.

## What the fixes cost a failover

`scenarios/faults-leader.toml` with `count = 15` and `turn_count = 110` ran three times on each commit, alternating, on an idle machine with 32 cores.

| Commit | Longest commit delay of each run | Honest turns that survived | Turns accepted during the faults | Duration |
|---|---|---|---|---|
| 6b06b76 | 1.40, 2.00 and 1.22 s | 142 of 142 | 80, 85 and 87 | 145, 122 and 129 s |
| 2ffcdbe | 1.21, 1.25 and 1.40 s | 136 of 136 | 81, 77 and 78 | 144, 145 and 148 s |

So a single fault costs no more than before. That does not explain the longer delays under overlapping faults. The chain may be about 7% slower, but the ranges overlap.

A first attempt had `count = 24`, and none of its six runs finished, on either commit: they stopped at 109 of 110 turns, or timed out. The faults probably outlasted the turns that their triggers need.
