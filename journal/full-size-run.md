# The full-size run

The target workload ran three times. With standbys, utilization was 93.4% at 6f3920c and 91.4% at f95fb6e, against a
target of 92%. The docs report [the run of the overlapped relay](#the-overlapped-relay), whose progress efficiency was **3.3**.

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

## The first run

Commit 6f3920c, [full-size.toml](../scenarios/full-size.toml), seed 0, one attempt.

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

## Findings of the first run

| Finding at 6f3920c | Status |
|---|---|
| A contributor peaked at 5.2 GB in her first turn, 5.9 GB later, and 6.5 GB after rejected provisional parents | Fixed: 4.7 GB in the second run |
| Both spot checks, and one holder's submission, marked the running turns as disrupted without any fault. One vanished holder was therefore voided instead of fined. The likely cause is that ledger time stops while 56 MB replicate across sites. | Followers now prefetch standbys' segments (684ea84). The second run had no disruption, but it drew no spot check. |
| Read p99 was under 100 ms in 10 of 20 five-minute intervals; it was 878 ms in the 20 s after an acceptance and 326 ms otherwise. | The readers shared their machine with the scoring. On their own machine, p99 was 36 ms in those 20 s. |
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

## Contributor memory after rejections

The short run had no rejection, so that path was measured before the second run: at 6eb6b9f, on one
machine, with 200M parameters, four contributors of 4 threads and turns of 20 s. A patched copy scripted
the gate's verdicts, and made every fourth self-check report harm after running in full. In 24 turns there
were 7 rejections, 5 promotions, 17 discarded provisional trainings and 8 halved results. The kernel's
high-water marks were 4.49 to 4.55 GB, so nothing was changed.

## The second run

Commit f95fb6e, [full-size.toml](../scenarios/full-size.toml) with `seed` 1, `reference_step_count` 210 and a
`time_limit_seconds` that was not reached; one attempt. Version 0 and the calibration were those of the first run.
[full-size-report.json](full-size-report.json) is its report, with the host names replaced. A rehearsal
with seed 2 and 60 s turns was stopped after one version.

There were eighteen machines, sized and placed as before, except that the light clients had their own (7
cores), the harness had 6 cores and the ideal relay 8. No machine was lost, no process failed, and the leader
stayed the same. The departures in `window_ms`, cheaters and tickets are those of the first run.

| Figure | Target | Measured |
|---|---|---|
| Accepted turns | 30 | 30 in 5,923 s; test loss 1.563 to 0.754 |
| Promise violations, honest rejections, disrupted turns | 0 | 0, 0, 0 |
| Utilization | 92% | **91.4%** |
| Progress efficiency, matched by steps | 0.85 | 0.946 (see below) |
| Handoff gap p50 / p95 / maximum, of 29 | 5 s / 45 s | 2.0 / **124** / 204 s |
| Upload per turn, maximum | 100 MB | 56.2 MB |
| Peak memory of a contributor / replica / validator | 5 / 3 / 16 GB | 4.7 / 1.2 / 14.0 GB |
| Discarded honest training | | 46.4% of all honest training |
| Discarded without a fee | 10% | 3.5% of all honest training, 7.6% of the discarded |
| Read latency p50 / p99 / maximum, at 2,000 a second | p99 100 ms | 6 ms / 79 ms / 3.8 s |
| Bytes an hour of a waiting client, mean / maximum | 1 MB | 0.06 / 0.20 MB |
| Gate / audit latency p50 | | 9.3 / 4.7 s |

Of 36 holders, 4 cheated and were rejected, and 2 vanished and were fined. No spot check was drawn.

### Where the time went in the second run

| Cause | Gaps | Seconds |
|---|---|---|
| A cheating holder whose standby vanished on promotion | 2 | 184 + 204 |
| A cheating holder with an honest standby | 2 | 35 + 26 |
| Every other handoff | 25 | 46 |
| Before the first step and after the last | | 12 |

The first run predicted this: a second pair of failures costs more than the margin. One standby covers one
failure, and each pair costs a whole turn, or 3 points. With 29 gaps, two pairs also set the p95. The
ordinary handoff became faster (3.4 to 2.0 s), but all 25 of them are now worth only 0.8 points.

If 15% of the accounts fail independently, 36 holders meet 0.8 pairs on average, and two or more in about
one run of five. The two runs met three. The harness makes pairs more likely: it queues all six scripted
accounts within the first 17 versions, among only six honest ones, and each stays until it has been the
holder. That explains the miss and does not remove it. Both runs together give 92.4%, but they ran different
code. A second standby would cover a pair, for a third machine's training in every turn; it was not tried.

The report's `handoffs` counts the 184 s gap as direct, which inflates `direct_total_s` and the means of
`key_release` and `first_step`. The likely cause is that the no-op result had its parent's hash. The gaps and the
utilization do not depend on that classification. A handoff across a failed turn now counts as direct only if
the training began before that turn. The stored report has the old classification.

### Matching the ideal relay

The method was fixed before the run. The ideal relay took 210 steps a turn without a time limit, about
0.9 of what a 45 s speed test predicted for the contributors. Each step counted as long as a mean step of the
accepted turns (`reference_step_count`). Those took 144 to 243 steps, 194 on average. The ideal relay reached
0.754 after 6,022 steps and the network after 5,821, which gives 0.946.

That is above the utilization, although the network has no way to learn more from a step. The 3.5% is
the noise of shard order, turn length and 2,048 test examples, and 0.91 is the safer reading.

The method hides any loss of step speed. The known part is 62 segments encoded during training, at about 0.8 s each:
0.9%. The contributors also ran at only 0.82 of their median rate in the speed test, and at that test's rate the
efficiency would be 0.78. But the ideal relay, which does nothing else, ran at 0.82 of its own test, so the
test overstates the sustained speed of these machines. No run compared both relays in wall time on one machine.

### Memory

| Role | Early | End |
|---|---|---|
| Contributor, high-water mark | 4.52 to 4.64 GB at version 7 | 4.52 to 4.71 GB |
| Replica, resident between transfers | 0.15 to 0.21 GB | 0.32 to 0.41 GB, constant since version 16's rebuild, which was the peak |
| Validator, peak | 12.3 to 13.3 GB at version 18 | 13.9 to 14.0 GB |

A validator's history is full at 17 versions. Its peak rose afterwards, and 12 further versions do not show
whether it is flat.

### Reads

| Period | p50 | p99 | Maximum |
|---|---|---|---|
| The 60 s after version 16, with the snapshot's rebuild | 7 ms | 63 ms | 235 ms (first run: 13 s) |
| The 20 s after each acceptance | 6 ms | 36 ms | 438 ms |
| Each of the first 17 five-minute intervals | 4 to 7 ms | 14 to 73 ms | 735 ms |
| Each of the last 3 | 11 to 12 ms | **141 to 1,134 ms** | 3.8 s |

In those last 14 minutes, the CPU time that the hypervisor withheld from the leader's machine rose from 0.8% to
7.4%, and from the readers' machine from 2.0% to 5.0%. A follower in the same site was as idle as before.
The stalls over 1 s came 5 to 20 s before a submission, when segments are streamed. So a leader on 3 slowed
cores probably has too little slack for both, but that is inferred, and growth with the run's length is not ruled out.
Three earlier periods of 35 to 120 s had maxima of 0.6 to 0.7 s, for an unknown reason.

## The overlapped relay

Commit 2c5dde0, with the harm test of 7707d09 on the validators; [full-size.toml](../scenarios/full-size.toml), seed 1, one
attempt. The `large` classifier (199M parameters) learned CIFAR-10 from random weights, with Muon in bfloat16.
[full-size-overlapped-report.json](full-size-overlapped-report.json) is the report, with the host names and the dataset's path
replaced, and with the rate of the ideal relay whose records it has.

The machines were AMD EPYC (family 26) in three sites, with round trips of 70, 110 and 150 ms: five replicas (2 cores each), three
validators (8), nine contributors' machines (4), the cheaters (8), the light clients (4), the harness (8) and the ideal relay (4).
Traffic went through tunnels that used those cores. Every contributor was on a first turn, and downloaded the model over 100 Mbit/s.
No process of the network failed, and the leader stayed the same. All five replicas gave the right hash for all 61 versions.

| Figure | Target | Measured |
|---|---|---|
| Versions | 60 | 60 in 2,879 s; test loss 1.953 to 1.083, accuracy 36 to 59% |
| Promise violations | 0 | 0 |
| Progress efficiency at 25 / 50 / 100% | 5 at 50%, as a mean; none below 2.5 | 2.0 / **3.3** / 5.7 |
| Contributors paid per hour | 65 | 69; four more turns were accepted and earned nothing |
| Honest steps in the lineage | 90% | 96% |
| Gap between versions, mean / maximum | 2 intervals | 1.07 / **2.14** |
| Honest turns that forfeited / paid a fee | 0.1% / 2% | 0 / **2 of 61** |
| Gate p50 / p95 | p95 15 s | 8.4 / **21.2** s |
| Audit backlog | 5 | 2 |
| Peak memory of a contributor / validator | 5 / 8 GB | 4.94 / 6.9 GB |
| Validators' CPU time over the kept training's | 25% | **45%** |
| Read latency p50 / p99, at 1,999 a second | p99 100 ms | 12 / **577** ms |

Four contributors vanished as successors, and paid 10 each. Six of seven cheaters paid 10, and one was accepted without pay.

### Findings

- **A poisoned turn entered the lineage.** Version 28 trained on flipped labels. The export's test loss rose from 1.238 to 1.365,
  and was back only at version 42. On 128 other photos, that version's harm was 0.70, and no honest version's exceeded 0.21. But the
  calibrated limit was 0.92 at version 0, and about 0.83 by then.
- **The test against noise applies to most honest turns at this size.** It demands a slope from any delta that moves the outputs less than
  twice as much as the least sensitive warm-up turn does. On those 128 photos, that held for 50 of 59 honest versions. It refused both
  honest turns (slopes of 0.019 and 0.014, against 0.053 and 0.11), and also both noise deltas and one sign flip. Warm-up turns had a typical norm of 3.1, and real ones
  about 1.2. So both findings probably come from a warm-up that is unlike the chain. The early rule's 5 refusals of 10 did not recur.
- **The gate's p95 is its largest sample.** 128 examples took 5 to 11 s. Twelve of 67 gates took 18 to 26 s, which suits 448 examples. The
  calibration budgets 13.5 s for those, but omits 2 s of decoding and weight checks, and a validator needed 40 ms an example instead of about 30.
  Its compute threads were busy half of the time. A limit of 256 examples should meet the target, and was not run.
- **One validator did nearly all the work**, with 6,274 CPU seconds in 4.5 GB. The other two used 875 and 775 s, of which five published evaluations
  took 951 s. They also had the memory peaks. A turn kept 15 steps on average, or 490 examples, and an audit reads 576
  ([validator-cpu.md](validator-cpu.md)).
- **Small collections limit the efficiency.** The mean collection had 200 photos, so a contributor trained for 97 s of her 180. A direct
  handoff took 37 s: encoding 1.4, upload 14.5, commit 1.4, gate 10.5 and download 8.8.
- **The read latency is not established.** The readers' machine had a load of 7 on four cores, and the replicas had only two.

### The ideal relay

Each rate ran on its own four cores, from the same version 0 and on the reported seed, which favors the ideal relay. A turn had 15
steps on 160 photos, and took 120 to 171 s. The step and epoch counts were not tuned. Worse rates were stopped early.

| Rate | 0.000002 | 0.000006 | **0.00002** | 0.000035 | 0.00006 |
|---|---|---|---|---|---|
| Test loss after 1 turn | 1.829 | 1.766 | 1.695 | 1.701 | 5.003 |
| After 4 | 1.679 | 1.584 | 1.528 | 1.592 | |
| After 6 | | | 1.498 | 1.518 | |
| After 12, or 1,740 s | | | 1.447 | | |

The network passed the halfway loss after 262 s, at version 6, so the efficiency rests on few versions and 512 test photos. It
grows with the length of the ideal relay's run, which was 60% of the network's.

### Departures

- Contributors had four cores and nine machines, where the scenario first had eight and ten. The test set had 512 photos instead of 1,024, and the
  ideal relay 12 turns instead of 20. Those changes saved machine time, and preceded the run. CPUs and links were not made unequal.
- The 2,000 light clients held real tickets and polled, but declined calls. `window_ms` was 60 s.
- Version 0 is the warm-up's, as in the other real-data scenarios. The calibration took 30 minutes on eight cores in a rehearsal, so
  here two such machines divided its turns.

### Rehearsals

A small model ran 24 versions on seven machines, and `large` ran 8 with AdamW and the previous rule, with all 8 paid. Neither broke a
promise. The second showed two defects, which were fixed before the run: one of four contributors
[trained in float32](step-backends.md#deciding-whether-to-try-bfloat16), and [batches of 64](validator-cpu.md#batches-at-200m-parameters) were
up to twice as slow as those of 16. Its contributors peaked at 5.6 GB. AdamW's smaller deltas also kept its validator in
float32, at 107% of the training's CPU time.
