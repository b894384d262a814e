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

## After the fixes F401 to F507

| Test | Source | First result |
|---|---|---|
| An independent record, with a new checker for rules version 3 | b0a9454 | No violation in five runs, with 93,474 attempts and 268 faults |
| `scenarios/faults.toml` | cf5403b | No violation |
| Both simulators | cf5403b | No failure in 20,000 seeds each from 51000000, or in 500 from 52000000 for each schedule |
| Promise check | cef39c2 | Passed. It can still fail, because small gradient ascents pass the gate ([F68](bug-F68-poison-in-lineage.md)). |
| `run-server-faults` | 22be8cb | Passed |
| CI | 2ffcdbe | **Failed** one test, whose list of unreleased tags lacked the refund's |
| 103 reproductions of F01 to F111, without their controls | 7ee04a3 | 96 passed, and **seven did not** |

| Reproduction | Exit code | Why | Replacement |
|---|---|---|---|
| `free_challenge_cancels_reward_after_close` | 2 | The turn waits for a validator ([F293](bug-F293-untested-challenge-is-paid.md)). | Restarts the validator after 45 s, and expects the pay and the lost bond. It passes. |
| `payouts_accept_other_networks_file` | 1 | A lost batch needs its hash or its total ([F302](bug-F302-edited-payout-file.md)). | Adds `--paid-total` to both commands. It passes. |
| `loss_limit_ignores_unconfirmed_refusals` | 2 | Random labels are refused without a fee. | Uses the manual's task with negated targets. It passes, and fails on 6b06b76. |
| `audits_starve_challenge` | 2 | Audits reuse the gate's outputs, so no backlog forms. | Restarts the validator after 30 turns, and allows at most one later audit before the verdict. It passes, and fails on 6b06b76. |
| `hung_leader_disk_stops_commits` | 2 | The hung leader loses its role. | Not run again. |
| `slow_archive_blocks_newcomers` | 1 | The newcomer got the model, but the gate refused its only turn for its slope ([F71](bug-F71-honest-refusals.md)). | None, and not run again. |
| `stale_log_page_is_replicated` | 1 | No stale entry spread, but the ledger stopped, as below. | None. |

An independent reader accepted the first two replacements, and another one wrote the next two.

The last reproduction erases one disk and damages another, and those two alone have the last two committed entries. If the damaged replica sends them to the third before it reads its stale page, the ledger
continues. Otherwise it stops and asks for `--accept-data-loss`, as [F09](bug-F09-damaged-logs-resume.md) requires. That happened in 5 of 7 runs, and in 2 of 4 at b0a9454.
