# Slots and admission from measured handoffs

## Problem

Slots had the length that `init` estimated, and admission stopped at three ready members. A new member needs several handoffs to become ready, so the queue drained before admission's effect arrived.
In a model of the target, the mean gap was 2.40 s with only honest devices, although a handoff takes 2.04. A silent member cost 1.5 slots, and each recent failure made the next member prepare early.

## Decisions

[The pipeline](../docs/pipeline.md#slots) has the rules. They replace the extension by half, its limit of four failures, the halved spacing, the overtime budget and the limit of three ready members.

| Question | Chosen | Rejected |
|---|---|---|
| How many members? | The training time of the last 32 members over the chain's busy time, by Little's law, and three ready ones | Ignoring the limit while nobody is ready admitted K at once, and members waited 3.3 versions instead of 2.2, at the same rate. Idle time now adds one in each interval. |
| How fast? | K in the measured training time, weighted by its duration | Ending turns after K versions would make T meaningless. The longest recent turn is nearly always T. |
| How long is a slot? | Two thirds of the median handoff, and half of a budget that only failures spend | A fixed multiple of the median drops slow laptops. Sizing uploads by the measured slot would lower the pay of ordinary links in a network of fast ones. |
| A vanished member | Its slot ends after 1.5 s without a poll or a chunk. | |
| Who is near the head? | Also a device that was at the head a slot ago | At a version a second, a link of 25 Mbit/s is usually two behind. |
| Calls | Unchanged. Skipped calls already make room for preparations of 20 to 70 s. | |

## In virtual time

    python -m benchmarks.pipeline fast --seed 100 --seed 101 --seed 102 --hour-count 0.2

The scheduler and the ledger are real, and the devices are **modelled**: 64 laptops that each serve one newcomer after another, with a spread of 0.5 in speed, 5% vanishing and 10% cheating late in their slots. Cells are means of three seeds.

| | Mean gap, s | Median | p99 | Versions for which a ready member waits |
|---|---|---|---|---|
| Before (7388a4cb) | 2.51 | 2.05 | 7.1 | 1.7 |
| **Now** | **2.22** | 2.00 | 5.2 | 3.3 |
| Without the end of a slot by silence | 2.27 | 2.00 | 5.7 | 3.4 |
| With the planned interval | 2.23 | 2.00 | 5.2 | 3.3 |
| With a limit of three ready members, but keeping tokens meanwhile | 2.22 | 2.00 | 5.0 | 4.2 |
| With 32 laptops: before; now | 2.51; 2.29 | 2.07; 2.00 | 7.5; 5.6 | 1.6; 2.7 |

**So most of the gain is from keeping tokens while the pipeline is full.** Little's law only shortens the wait. The measured interval gains nothing here, because the handoff exceeds the planned one.
It matters for short turns: `tests/scheduling/test_admission.py` has a chain at 1.4 s whose planned interval is 4. No honest turn was lost in the first two rows.

| Half of all newcomers | Mean gap before, s | Now | Share of the honest rate, before; now | Honest turns lost in 12 minutes | Uploads a version |
|---|---|---|---|---|---|
| Are honest too | 2.40 | 2.04 | | 0; 0 | 1.0; 1.0 |
| Are ready at once, and never submit | 3.43 | 2.55 | 70%; 80% | 0; **6** | 1.3; **2.1** |
| Submit a bad delta as their slot ends, which they know exactly | 3.16 | 2.83 | 76%; **72%** | 2; **10** | 1.1; **1.8** |

The share of the handoff was chosen on seed 0. With 1, 3/4 and 1/2, stallers left about 72, 76 and 82% of the rate, and 1, 3 and 10 of about 200 honest turns were lost.
**Rate under attack is bought with wasted uploads,** each of which tells the operator a little more about a last step (F1106). A network without stallers pays nothing.

## On real processes

`benchmarks.faults_at_rate scenarios/fastest-handoff.toml DIRECTORY none` ran a tiny model in three sites for 22 s on four cores, alternating with seeds 100 to 102. The mean gap was 0.49, 0.48 and 0.64 s at 7388a4cb,
and **0.43, 0.35 and 0.39 s** at 4e0ab9f8, which also has changes of the client and the validator. The leader began in the farthest site in the run of 0.64, and in those of 0.43 and 0.39, where it handed over.

`benchmarks.stallers scenarios/stallers.toml DIRECTORY --seed 101` ran once for each behavior, on three or four cores. Stallers had 44 to 54% of the turns, and no honest turn was lost. The target is 75%.

| Behavior | Share of the honest rate | Wasted uploads, for 56 versions | Before the fix of the limit, below |
|---|---|---|---|
| `stall-and-withdraw` | 88% | 78 | |
| `false-head` | 77% | 118 | 79% |
| `senior-readiness` | 77% | 136 | 69% |
| `idle-heartbeats` | 75% | 121 | 73% |
| `slow-upload` | **73%** | 131 | 72% |
| `replay`, with a pause of 3 s by the harness | **68%** | 50 | |
| `never-ready` | | 6 | 87% |
| `toggled-readiness` | | 115 | 78% |

At 7388a4cb, `false-head` wasted 36 uploads, in a run that shared its cores.

## What failed

- **The first limit ran away under attack.** Honest members outlast their short slots and win anyway, but counted as failures. The pipeline then filled all 8 K memberships. The model found it by becoming slow.
- A reserve in proportion to the failures left runs of stallers without an honest member behind them: 74% of the rate in a model of `scenarios/stallers.toml`, against 79% with its square.
- Two staller runs at once on four cores gave 55 to 82%, with handoffs of up to 3.5 s where no staller was near. They were discarded.
- The harness pauses a network while scripted accounts are starting. That caused gaps of 12 and 38 s, which first looked like the scheduler's.

## Open

- A slot could end when no chunk has arrived in time, and last a whole handoff otherwise. That would spare most wasted uploads, but a staller that uploads noise would leave about 63%, by calculation.
- The gaps of 21 to 35 s with [16 processes and home links](long-chains-of-rules-6.md#against-050-with-home-links) were not reproduced. A guess is that all 16 start together, and that the faster chain used them up before the first successor had prepared.
- A member that is accepted at 90% of `slot_ms` costs that time, and spends no budget. Charging it would take the budget from slow laptops.
