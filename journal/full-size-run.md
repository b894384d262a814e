# The full-size run

## Problem

Nothing had run at 200M parameters. The available machines have at most 8 cores and 32 GB. A
contributor needs 4 threads and 5 GB, two train at once, and a validator needs up to 16 GB. The
harness ran every client on one machine, kept its results in memory, ran the ideal relay afterwards
(another 90 minutes), and downloaded every version from every replica (31 x 5 x 800 MB).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who starts remote processes | Each machine gets a directory with a fixed plan, and follows the ledger | A daemon that takes commands: a second protocol, and remote execution in a product that needs none |
| How the end is ordered | Each stage is the registration of an account with a derivable key | Deriving it from the pause and the open turns: the harness also pauses in the middle, and no client may read past the export |
| Clocks | Each machine stores wall time minus monotonic time once; the merge shifts every time | Wall time in all records: the fault injector skews that clock |
| Source of the report | The run's files alone | The harness's memory: one bug in the report would have cost 100 minutes |
| Every version on every replica | Beside the replica: replay from its blobs, and let it rebuild the newest 2 GB | A rebuild of all 31, which the replica's rebuild quota would stretch to minutes |
| Reads in the history | Those of 8% of the reading clients | All: the rehearsal recorded about half of its reads at 600 bytes each, which would be over 3 GB here |
| Ideal relay | Concurrent, on a machine of the same size, without a target; the report interpolates its curve | Afterwards |

A rehearsal with the small model on six machines passed at the first attempt. It showed the size of the
history. Reading the code had shown one more obstacle: a shaped link is a proxy on 127.0.0.1, which a remote
replica's certificate did not name. The harness now adds that address to it.

## The run

Commit 6f3920c, [full-size.toml](../scenarios/full-size.toml), seed 0, one attempt.
[full-size-report.json](full-size-report.json) is its report, with the host names replaced.

Seventeen AMD EPYC virtual machines were in three sites, with round trips of 70, 90 and 150 ms: five replicas
(3 cores each), three validators (8), six contributors (6), the cheaters (8), the ideal relay (6), and the harness with the
light clients (8). Each contributor's 100/20 Mbit/s link added 40 ms. Traffic between machines went
through tunnels that used their cores. The leader stayed the same throughout the turns.

| Figure | Target | Measured |
|---|---|---|
| Accepted turns of 180 s, at 200.5M parameters | 30 | 30 in 5,798 s; test loss 1.619 to 0.779 |
| Promise violations | 0 | 0 |
| Utilization | 92% | 93.4% |
| Progress efficiency | 0.85 | 0.94 (see below; the report's 0.966 is not a fair figure) |
| Handoff gap p50 / p95 / maximum, of 29 | 5 s / 45 s | 3.4 / 15.2 / 242 s |
| Upload per turn | 100 MB | 55.8 MB |
| Peak memory of a replica / validator | 3 / 16 GB | 1.3 / 13.9 GB |
| Peak memory of a contributor | 5 GB | **6.5 GB** |
| Discarded honest training | | 43.6% of all honest training |
| Discarded without a fee | 10% | 1.1% of all honest training, 2.6% of the discarded |
| Read latency p50 / p99 / maximum, at 2,001 a second | p99 100 ms | 6 ms / **325 ms** / 13 s |
| Bytes an hour of a waiting client, mean / maximum | 1 MB | 0.06 / 0.22 MB |
| Gate / audit latency p50 | | 18.5 / 7.4 s |

| Role | Turns | Cheating | Vanishing |
|---|---|---|---|
| Holder, with promoted standbys | 36 | 4 (11%), all rejected | 2 (5.6%) |
| Standby | 34 | 4 (12%) | 2 (5.9%), which idled and withdrew |

No honest turn was rejected. Three cheaters were superseded as standbys without a spot check, and lost
the fee with their deposit when they returned as holders.

### Where the time went

Of 384 s without surviving training, 242 s were one event: a cheating holder had a cheating standby.
The 24 direct handoffs took 82 s, all with a provisional start: encode 0.36 s, upload 0.88, key release and
download 0.07, apply 1.25, first step 0.87. Four other failed holders cost 22.6 s once, because the
successors had started on a rejected result, and otherwise no more than a direct handoff. The margin over 92% is 1.4
points, and a second pair of failures would cost 4, so another draw can miss the target.

### Progress efficiency

Machines of equal size were not equally fast. The contributors completed 173 to 225 steps a turn on
average, and the accepted turns 202. The ideal relay's machine completed 171, and had reached only 0.849 when
the run ended. The report's 0.966 is therefore a lower bound against a relay that is too slow.

So the same relay ran again on a faster machine during the run, with `step_count` 202 and no time limit
in its `machine.json`, and each turn counted as 180 s. That count was the mean of the six contributors after nine
versions. It reached 0.779 after 30.41 turns (0.7856 after 30, 0.7702 after 31), which gives 0.944.
That is above the utilization, so the codec's loss is below the noise of shard order and 2,048 test examples.

### Departures from a default network

- `window_ms` is 60 s instead of 900 s, so that the run ends 4 minutes after its last verdict.
- Cheaters use four strategies that keep at most 8 versions. Their process still reached 14 GB.
- The 2,000 online clients poll without tickets, and all light clients are in one site.
- The machine of validator 0 was lost after about 76 minutes, for an unknown reason, and the other two
  continued. Its history and log are missing from the check. An empty `results` stood in for it, so
  `process_failures` does not show it. `--merge` now lists such a machine.

## Findings

| Finding at 6f3920c | Status |
|---|---|
| A contributor peaked at 5.2 GB in her first turn, 5.9 GB later, and 6.5 GB after rejected provisional parents | 4.5 GB in the short run below, which had no rejected parent |
| Both spot checks, and one holder's submission, marked the running turns as disrupted without any fault. One vanished holder was therefore voided instead of fined. The likely cause is that ledger time stops while 56 MB replicate across sites. | Followers now prefetch standbys' segments (684ea84). No spot check has run across sites since. |
| Read p99 was under 100 ms in 10 of 20 five-minute intervals; it was 878 ms in the 20 s after an acceptance and 326 ms otherwise. | Open. The readers shared their machine with the scoring, so the replicas' part is unknown. |
| Reads took up to 13 s for 35 s after version 16 was accepted. That is when all replicas rebuild the snapshot for newcomers at once. | Reproduced and fixed: the rebuild's workers starved the event loop ([blob-storage.md](blob-storage.md#reads-during-a-rebuild)). |
| Version 0 downloaded at 50 to 60 Mbit/s, because one 4 MiB range was in flight | Ranges now grow with the link |
| The leader stepped down once while 40,000 accounts registered, before the first turn | Not investigated. The harness now writes those accounts into the logs. |

## A short run of later code

Commit fc8af4e ran 4 turns on the same machines, with two validators, the same light clients, and
no cheater, vanishing holder or ideal relay. It reached neither a spot check nor version 16, so it
does not show that the read latency or the disruptions are fixed. It broke no promise.

| Figure | Measured |
|---|---|
| Utilization | 98.4% |
| Handoff gap, mean of 3 | 1.9 s: encode 0.07, upload 0.17, key release and download 0.08, apply 0.72, first step 0.87 |
| Gate latency p50 | 9.6 s |
| Peak memory of a contributor / replica / validator | 4.5 / 0.9 / 7.7 GB. A validator's grows until it has 17 versions. |
| Read latency p50 / p99 / maximum | 5 / 37 / 732 ms |
