# The pipelined handoff

## Problem

With every step of a handoff in series, the chain trained about 60% of the time on scaled home links.
[The roofline](handoff-roofline.md) predicted that no single stage reaches 92%. Each stage has a
switch in `Parameters`, so that its gain can be measured. [docs/performance.md](../docs/performance.md)
has the commands, the machines and the current figures.

| Figures | Commit |
|---|---|
| Tuning, seeds 1 and 2 | `c9c1918`, with the step counts of `763d6e6` in the report |
| Home links one at a time (seeds 101-103), and the peers at 200M | `46ac890`, with the benchmarks of `763d6e6` |
| [The last measurement](#the-last-measurement), which the manual reports | `f95fb6e` |
| All others | `9e5b734`, with the calibration of `38aad15` |

## Each stage alone

Means of three runs of 26 turns. Phases are means of the direct handoffs on seed 101, in ms.

| Stage | Utilization | Gap p50, s | What changed |
|---|---|---|---|
| None | 64.3% | 1.30 | |
| Streaming | 68.9% | 0.86 | Encode and upload: 547 to 24 |
| Following | 65.0% | 1.20 | Download and apply: 159 to 18 |
| Provisional start | 69.6% | 0.70 | Self-check, commit, gate and assignment: 569 to 13 |
| Standby | 72.1% | 1.32 | Time in interrupted handoffs: 17% to 10% |
| The first three | 79.7% | 0.09 | |
| All (two runs) | 93.7% | 0.10 | |

The single gains sum to 18 points, and together they give 29: once the gap is short, failed turns are
nearly all of the idle time.

**Timed calls showed no gain.** Without them the heavy-tailed scenario had a utilization of 91.7%,
88.9% and 93.5%, against 90.7%, 92.2% and 90.6% with them, on the same seeds but under a higher load.
The slowest quarter got 0.86 to 1.10 of its share. Eight contributors who return every few turns
hardly need a call that is timed for a newcomer's download, so this scenario does not test their purpose.

The gate accepted one cheat in `only-standby` on seed 101, and one in `none` on seed 102. The rows do
not say which of `noise`, `flipped-labels` and `checkpoint-averaging` it was, or whether the audit
overturned it. No other run of this entry that counted them accepted one.

## The standby policy

`on_suspicion` came within two points of `always`, and discarded 19% of the honest training instead
of 43%. The default stays `always`, because the scenario favors suspicion: every cheater is a new
account, and the eight honest contributors soon have a record. In a queue of 40,000 nearly every holder
is new, so that the two policies coincide, and a cheater with a clean record would cost a whole turn.
A small network of regular contributors saves a third of its training with `on_suspicion`.

`never` discards under 1%, all of it provisional training on a rejected parent, which earns no fee.

## The codec's budget

Six concurrent runs of 51 turns, at a load average of 21:

| Scenario | Bits | Utilization | Efficiency | Step value | Step speed |
|---|---|---|---|---|---|
| Home links | 2.25 | 93.3%; 93.2% | 0.74; 0.77 | 0.94; 0.99 | 0.84; 0.84 |
| Home links | 3.8 | 88.7%; 89.4% | 0.76; 0.66 | 1.02; 0.90 | 0.85; 0.83 |
| Heavy-tailed | 2.25 | 90.3% | 0.69 | 0.93 | 0.83 |
| Heavy-tailed | 3.8 | 90.6% | 0.69 | 0.88 | 0.86 |

The [paired chains](stream-plan.md) gain 2 to 4 points at 3.8 bits. These runs cannot resolve that,
and 3.8 bits store 69% more bytes. The budget stays at 2.25 bits.

## Short honest turns

The first runs on an idle machine, one at a time, had a lower utilization than the loaded ones:

| Seed | Utilization | Efficiency | Step value | Step speed | Interrupted handoffs | Discarded training without a fee | Cheating holders, of 6 |
|---|---|---|---|---|---|---|---|
| 101 | 91.2% | 0.845 | 1.00 | 0.93 | 6.5% | 5.5% | 5 |
| 102 | 90.0% | 0.88 | 1.02 | 0.96 | 7.8% | 6.6% | 4 |
| 103 | 89.1% | 0.93 | 1.08 | 0.97 | 8.7% | 11.8% | 5 |

Honest turns ended after 3.4 s, at their 72 steps, while a cheater holds her turn for all 4 s. The
standby had finished and waited. Calibration took the step count from the first turn of its process,
which ran a fifth slower than the ideal relay's turns. It now uses the second, which gave 78 to 84
steps. Because seeds 101-103 prompted this change, the next runs used seeds 104-106.

They had utilizations of 91.3%, 91.2% and 93.3%, and efficiencies of 0.78, 0.72 and 0.73
(heavy-tailed: 0.81, 0.78 and 0.79). They ran three at once, so the change and the load are confounded. Utilization rose by 2 points, and
step speed fell to 0.88. Step value fell to 0.92, which is within its range on other seeds, but is
not explained.

A last run on seed 107, on the shared machine at a load average of 12, had all six cheaters as holders.
Its utilization was 86.9% and its efficiency 0.82 (step value 0.96, step speed 0.98). So the change
alone does not secure 92%.

## From 100% to the efficiency

- **Direct handoffs, 2%.** They take 0.1 s, of which little is the link.
- **Interrupted handoffs, 4 to 10%.** A single failure costs about 1 s: the scripted cheater starts only
  at her assignment, her rejection takes up to 1.2 s, and a vanished holder keeps her 3 s lease. These
  do not scale with the turn. When holder and standby both fail, the gap is 5 to 9 s. The harness makes
  that more frequent than 15% would, since a scripted account returns until she has been the holder.
- **Step speed, 2 to 17%.** It was 0.95 with one run on the machine, 0.88 with three and 0.84 with six.
  So most of it is the machine, which the ideal relay has almost to itself. The remaining 5% include
  in-training encoding and the run's own standby, validators and replicas.
- **Step value, -8 to 12%.** The codec costs 5 to 7% in paired chains. The rest is probably the order
  of the skewed shards: the ideal relay rotates through them, and the queue draws them. Near the end,
  1% of test loss is about 2% of the time. Both relays are scored at the same anchor, so its lag cancels.

## The last measurement

The seeds (111-113) and the method were fixed before the first run. Home links and heavy-tailed
alternated, one run at a time, so that the ideal relay and the contributors had the same idle machine.
Pinning concurrent runs to disjoint cores would have been faster, but the virtual machine does not show
which of its CPUs share a physical core.

- **Concurrency was the loss of step speed.** It rose from 0.88 to 0.96-1.00 in five runs, and the
  efficiency on home links from 0.72-0.78 to 0.82-0.85. In the sixth run (heavy-tailed, seed 112,
  0.87) the virtual CPUs waited 90 s for the host, against under 1 s in the others.
- **Home links still miss both targets, in every run.** Handoffs across failed turns cost 5 to 11
  points. A direct handoff took 0.07 s on seed 111: 5 ms to encode, 16 to upload, 7 for the key, 12 to
  download, 22 to apply and 6 to the first step. On seed 113 the last phase averaged 87 ms, which
  suggests one stall of about 3.5 s. Its cause is unknown.
- **Timing the second turn did not fix the calibration.** The same machine calibrated 66 steps for home
  links and 90 for heavy-tailed, and the ideal relay ran 83 to 86 in 4 s. So the
  [short honest turns](#short-honest-turns) recurred, in all three runs, because they share one
  calibration. Runs whose turns reached the time limit had 92 to 94% on the dedicated machine, even with
  heavy-tailed links. That suggests that the calibration explains much of the miss, but no paired
  run tests it, and the run for the plot had 90%. The runs were not repeated with a better step count,
  which would have selected the result. The median of several warm-up turns is the next thing to try.
- **The stages repeat their earlier gains** to within a point, except the first three together
  (82.6%), where two scripted accounts of seed 111 got no turn. On that seed, streaming cut encode and
  upload from 549 to 25 ms, following cut download and apply from 170 to 26, and the provisional start
  cut self-check, commit, gate and assignment from 590 to 4.

Three results are incomplete, through errors in the batch's script. Its time limit ended the stages'
third seed after 30 s. It kept only the end of each output, which cut off the baseline's result on
seed 112. It also ended `benchmarks/streaming.py` after 13 of 24 chains, before any result was printed,
so all chains ran again on the shared machine, without `--gate`, and gave the earlier figures to the
last digit. Timed calls were not measured again.

## Considered and not built

- **Starting the successors on the standby's stream while the holder is late.** It would hide the lease,
  but gives them an unpublished delta that they could submit as their own.
- **Giving the ideal relay the run's step times.** It would remove the machine from the efficiency, and
  also any slowdown that the design causes. The benchmark prints step speed instead.
- **Several upload chunks in flight.** At 200M on loopback, the upload was 0.08 to 0.36 s of the gap,
  and applying and hashing 0.31 to 0.57 s. The target was met without it.
