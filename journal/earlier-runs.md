# The long tests during the fixes

All ran on one 32-core machine beside other tests, mostly at a load average of 25 to 65. [F106](bugs/F106-promise-check-coverage.md) has the earlier runs of the promise check.

| Test | Source | Result |
|---|---|---|
| `scenarios/faults.toml` | After the first fixes | No violation in 1,010 faults. Commit delay p95 after a leader's kill, pause and partition: 2.68, 4.77 and 3.25 s. |
| The same | 7c1b63e | No violation. 4.39, 5.72 and 7.06 s. Commit 0b60ef0 had 2.69, 3.83 and 1.07 s, and up to 7.4 s in other runs. Whether the fixes or the load cause the difference is unmeasured. |
| Promise check | ac127b4 | Passed, and detected every mutation. |
| `run-server-faults` | ac127b4 | **Failed:** [F396](bugs/F396-onset-of-a-slow-leader-link.md). |
| Both simulators | ac127b4 | No failure in 20,000 seeds each from 41000000, or in 2,000 from 42000000 for each schedule. |
| An independent record of 300 s | 7c1b63e | **Failed:** a paused validator exited with SIGHUP. The shell that had started the test ended during that pause, and two trivial processes reproduced the signal. |
| The same, detached from the shell | 7c1b63e | **Failed** one check of 24,518 attempts: its checker has the fees of rules version 2, and expected 10 for an inconclusive refusal. |
| 103 reproductions of F01 to F111 | ac127b4 | 100 passed. One shows the open F64. One cannot reach its case, because the hung leader now loses its role. One timed out, as below. |
| Their controls | 7c1b63e | 102 passed. That of F64 shows that plain reuse is paid. |
| CI | ac1af4e | **Failed** one test: [F397](bugs/F397-exhausted-synthetic-shard.md). |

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
| Promise check | cef39c2 | Passed. It can still fail, because small gradient ascents pass the gate ([F68](bugs/F68-poison-in-lineage.md)). |
| `run-server-faults` | 22be8cb | Passed |
| CI | 2ffcdbe | **Failed** one test, whose list of unreleased tags lacked the refund's |
| 103 reproductions of F01 to F111, without their controls | 7ee04a3 | 96 passed, and **seven did not** |

| Reproduction | Exit code | Why | Replacement in `tests/end_to_end` |
|---|---|---|---|
| `free_challenge_cancels_reward_after_close` | 2 | The turn waits for a validator ([F293](bugs/F293-untested-challenge-is-paid.md)). | `test_challenge_delays.py` |
| `audits_starve_challenge` | 2 | Audits reuse the gate's outputs, so no backlog forms. | `test_challenge_delays.py` |
| `payouts_accept_other_networks_file` | 1 | A lost batch needs its hash or its total ([F302](bugs/F302-edited-payout-file.md)). | `test_foreign_payout_file.py` |
| `loss_limit_ignores_unconfirmed_refusals` | 2 | Random labels are refused without a fee. | `test_unconfirmed_refusals.py` |
| `hung_leader_disk_stops_commits` | 2 | The hung leader loses its role, and the script does not expect the next one's `segment_missing`. | `test_hung_disk.py` |
| `slow_archive_blocks_newcomers` | 1 | The newcomer got the model, but the gate refused its only turn for its slope ([F601](bugs/F601-uphill-refusals.md)). | None is needed. |
| `stale_log_page_is_replicated` | 1 | No stale entry spread, but the ledger stopped, as below. | `test_stale_log_page.py` |

Each replacement runs real replica processes, and failed when its fix was disabled. An independent reader confirmed that, and asked for stricter checks in four. A second one accepted the
stale page's. Those with scripted validators are narrower than the scripts, which ran the stock one. The stricter versions were not run again without the fixes.

The last reproduction erases one disk and damages another, and those two alone have the last two committed entries. If the damaged replica sends them to the third before it reads its stale page, the ledger
continues. Otherwise it stops and asks for `--accept-data-loss`, as [F09](bugs/F09-damaged-logs-resume.md) requires. That happened in 5 of 7 runs, and in 2 of 4 at b0a9454.

## After the fixes F601 to F696

| Test | Source | First result |
|---|---|---|
| An independent record, in six runs with directed partitions, upgrades, 35 power cuts of ext4 images, and 26M parameters | 9c1d673 and dbfb48a | No violation in 80,058 attempts and 194 faults. One check of gaps between versions was relaxed, and the power cuts' run lacks its final checks of blobs. |
| Both simulators | 7941849 | No failure in 20,000 seeds each from 61000000 |
| `scenarios/hostile-tickets.toml` | dce2213 | All 12 stalls paid 100, and no honest turn paid. An earlier run on three starved cores had voided 32 of 39 stalls. |
| `scenarios/protocol-cheaters.toml` | 78b3722 | Every kind of staller lost credits, and no honest turn paid. In an earlier run on shared cores, 18 cheaters got no turn. |
| The changelog's upgrades of live networks, from 4cd41ba and 6b06b76, each with a custom task and with photos | 9c1d673 to 698156a | **Failed** at first: [F683](bugs/F683-upgrade-omits-operator-machine.md) and [F602](bugs/F602-recalibrate-refuses-slow-head.md). All four then reached paid turns under rules version 3. |
| F102 to F105, by their steps | After 9c1d673 | Passed |
| Promise check | 7941849 | Passed |
| `scenarios/faults.toml` | 7941849 | **Failed:** it stalled at 172 of 800 turns, through [F701](bugs/F701-fault-injection-fails-self-test.md). |
| The five reproductions of verdicts, and `slow_archive_blocks_newcomers` | 7941849 | Passed |
| CI | 698156a | **Failed** one test, which expected the simulator to cover the handover of [F692](bugs/F692-fenced-leader-keeps-leading.md). It has no certificates, so that cause is exempt. |

The fix of F601 relaxed two tests, and an independent reader judged their replacements less strict. The former limits remain as expected failures of F68: 2% for wrong labels on seed 0, which now has 3.6%, and an ascent without a slope.

## After the fixes F801 to F913

| Test | Source | First result |
|---|---|---|
| `scenarios/faults.toml` | 6cfbd84 | No violation in 1,010 faults |
| An independent record | 6cfbd84 | No violation in 104,364 attempts and 164 faults |
| Another | 378ae7a | No violation in 70,476 attempts and 143 faults. Its checker counts only fees that were not refunded, and after a first run it permitted a replica's exit for a damaged log. |
| The simulator of consensus | 378ae7a | **Failed** one of 20,000 seeds from 71000000: [F806](bugs/F806-retransmission-storm.md) |
| The deterministic simulator | 7a7f5e0, with the first attempt at F806 | No failure in 20,000 seeds from 72000000 |
| The controls of 103 reproductions | 616d5f3 | 101 passed. `payouts_accept_other_networks_file` and `loss_limit_ignores_unconfirmed_refusals` no longer apply, as above. Those of F62 to F67 passed twice more. |
| `recalibrate_enables_label_counts` | 5960c23 | **Exit code 2**, because `init` refuses its network. An independent test found that refusal right, and saw `test_recalibration_keeps_empty_label_counts` fail without its fix. |
| `run-server-faults` | 32fe2ad | Passed |
| `hostile-tickets.toml`, `protocol-cheaters.toml` and `home-links-heavy-tailed.toml` | 3ca5dd1 | No violation, and no honest fee |
| CI | 616d5f3 | **Failed** three tests: [F822](bugs/F822-measurement-of-earlier-terms.md) |
| CI | 3ca5dd1 | **Failed** one test: [F881](bugs/F881-long-challenge-occupies-validators.md) |
| Promise check | 3881138 | Passed |
| `scenarios/faults.toml` | 3881138 | No violation |
| The deterministic simulator | 3881138 | No failure in 100,000 seeds from 81000000 |
| `make test` on two cores | 3881138 | Passed |
| 103 reproductions | 3881138 | 96 passed. Six no longer apply, as above, and **`resends_use_up_write_quota` timed out** under load. |

## After the fixes F920 to F987

| Test | Source | First result |
|---|---|---|
| An independent record, in six runs | 03a763d | No violation in 115,945 attempts and 252 faults. Its checker permits a replica's exit after an injected write error. |
| Another, with uploads of several chunks and 36 overturns | 26a73d4 or shortly before | No lost data or wrong answer in 98,472 attempts and 186 faults. It exempts cheaters' fees and injected damage to uploads, and one run flags the tracebacks under a limit on descriptors. |
| The test suite, on another processor | 2104077 | **Failed** one test: the limit on wrong labels of [F68](bugs/F68-poison-in-lineage.md) |
| The deterministic simulator | a6777f6 | No failure in 100,000 seeds from 91000000 |
| `scenarios/faults.toml` | a6777f6 | **Failed:** a validator exited ([F976](bugs/F976-evicted-base-ends-validator.md)). No promise was violated. Three honest turns paid a fee, for causes that were not examined. |

The timeout of `resends_use_up_write_quota` is a race in that reproduction: its last request can meet a second delayed fsync. It recurred in 1 of 16 runs.

## With slots

| Test | Source | First result |
|---|---|---|
| `scenarios/faults.toml`, twice on overloaded cores | Early versions | **Stalled** at 233 and at 899 faults ([F1080, F1083](slots-under-attack.md#faults)) |
| The same, on 8 cores | a56a1c01 | No violation and no honest credit lost, but **exit code 1**, for two defects of the harness (below) |
| The same | c75af33e | No violation in 1,010 faults, no honest credit lost, exit code 0. Of 861 honest turns, 21 were refused and 49 dropped out. |
| The deterministic simulator | e2e57005 | No failure in 20,000 seeds from 109000000, with 14,078 races across a leader change |
| The independent check | e2e57005 | No violation, and every mutation detected. [Two earlier runs](promise-check.md) had failed. |
| The last two again | cba34303 | No failure in 20,000 seeds from 110000000, and no violation |

One contributor used up its synthetic shard, which held exactly a quarter of all turns at the highest speed. Turns now reach that length, so shards hold twice as much. And a validator that
started during a `full_disk` fault passed its file size limit to the child that writes its history. A second reader found that neither change weakens a fault.

Without fees, `noise` no longer loses credits: 8 of its 19 turns passed the gate in both runs, and earned 8 and 10 credits in total (F68).
