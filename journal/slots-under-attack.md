# Slots under attack

Without fees, stalling is free for anyone who can open accounts. Does the chain keep 85% of its honest rate when a third of
all turns vanish, and 75% when half of all members stall? [docs/fault-tests.md](../docs/performance.md#cheaters) has the current figures.

## Method

Each staller has a new account for one turn and uses loopback, so neither a deferral nor a link hinders it. Honest members
have scaled home links, and steps that are stretched to fill the turn. Otherwise a tiny task is ready at once, and seniority
means nothing. An honest handoff takes 0.9 slots: 0.22 to follow the head, 0.54 to upload, and 0.14 for the rest.
The rate omits the first and the last tenth of the honest versions.

| Attack | Idea |
|---|---|
| `false-head` | Claims readiness at once, which also counts as congestion and stops admissions |
| `senior-readiness` | n stallers on one head cost only log n slots. So they collude, and one claims readiness during each gate. |
| `toggled-readiness` | Counts as congestion, and withdraws its claim before it would get the first slot |
| `never-ready` | Uses an admission and a membership until its timeout |
| `slow-upload` | Also makes followers prefetch a segment that never completes |
| `replay` | Submits at 90% of its slot. The gate must refuse it, and slots pause meanwhile. |
| `fast-member` | Submits valid turns as early as possible, so that slow members must rebase |

## The first scheduler missed the target

Later slots started after half a slot, and admissions stopped at three ready members. On busy cores:

| Behavior | Rate | Longest gap, in intervals |
|---|---|---|
| `vanish` | 96% | 3.9 |
| `false-head` | **72%** | 10.8 |
| `replay` | **72%** | 6.8 |
| `toggled-readiness` | **69%** | 6.4 |

The timelines showed two causes.

1. Admission oscillated. It resumed at two ready members, but a new member needs K intervals, so the chain idled.
2. Half a slot was wrong in both directions. An honest network wasted 92 of 193 uploads, because every handoff exceeds it.
   Behind a staller, the next result was still late.

A throwaway model ran the production slot table and admission in virtual time, with 0.8 slots until a submission and one seed.
The early start is after an eighth of a slot for eight versions after a failure, and otherwise after a whole slot.

| Policy | Worst staller, default interval | Short interval | Wasted uploads of an honest network, short interval |
|---|---|---|---|
| First scheduler | 58% | 66% | 50% |
| Limit of six ready members | 71% | 67% | 50% |
| Early start | 69% | 78% | 0% |
| Both | 86% | 86% | 0% |

[slots.md](slots.md) has the design that followed. Its first form failed on overloaded cores, where an honest handoff took a whole
slot: an honest miss caused early starts, which left the next member an eighth of a slot to submit, so it missed too.
A network without attackers dropped 25 of 105 turns, where the first scheduler had 2 of 84 overtaken. A miss now counts only if a later slot wins.

## The second scheduler

At commit 85dd46a9, with seed 0:

| Behavior | Rate | Longest gap | Wasted uploads | Short interval: rate | Longest gap | Wasted uploads |
|---|---|---|---|---|---|---|
| None | 100% | 2.8 s | 0% | 100% | 1.2 s | 2% |
| `vanish`, a third of all turns | 97% | 2.9 s | 28% | 91% | 2.1 s | 50% |
| `never-ready` | 85% | 5.0 s | 3% | | | |
| `false-head` | 76% | 4.8 s | 62% | | | |
| `senior-readiness` | 81% | 3.3 s | 67% | 76% | 7.9 s | 74% |
| `toggled-readiness` | 85% | 2.5 s | 72% | | | |
| `slow-upload` | 87% | 5.7 s | 68% | | | |
| `replay`, refused at the end of its slot | 75% | 3.9 s | 71% | 77% | 2.9 s | 62% |

- The worst rates are at the target, with no margin. On seeds 0, 1 and 2, `replay` left 75%, **71%** and 87%, and `false-head` 76%, 88% and 85%.
  The runs above 80% had idler cores. A refusal costs a gate on top of its slot, and the median gate took 0.23, 0.09 and 0.06 s.
  On seed 1 the gate also refused three honest turns.
- Stallers had 45 to 54% of the measured turns, and vanishing members 30 to 33%.
- Under attack, honest members upload up to 3.6 times for each version.
- The gap of 7.9 s was near the end of a run, when stallers held the turns that `max_version` still allowed. That run's next longest was 2.9 s.
- A staller costs about one slot. If honest handoffs are much shorter than a slot and limit the rate, the loss must be larger. That was not run.

## Its slowest links missed their share

They got 0.36 of it, in `home-links-heavy-tailed.toml` with the tiny task and 100 versions.

| Link, over the median | 0.16 | 0.27 | 0.36 | 0.46 | 2.75 to 6.44 |
|---|---|---|---|---|---|
| Accepted turns, of a fair 6.25 | 0 | 2 | 3 | 4 | 9 to 11 |

The first guess was that admission demands the exact head. The history refuted it: the slowest device stayed 4 to 22 versions
behind, because it downloaded deltas barely faster than the chain produced them. The other three were each overtaken once or twice.
The run was also disturbed: at three moments, 33 members lost their leases together, probably because other runs were starting.

## The third scheduler

Slots now last half as long again until failures are frequent, and a call may hold the head's parent. The current figures use the new seeds 3 to 5.
The stallers were strengthened first, since the scheduler had gained two things to exploit.

- **Slow links.** The unchanged heavy-tailed scenario gave them 1.00 of their share, and dropped no honest turn. It also had eight cores
  and another task, so the gain over 0.36 cannot be attributed to the scheduler alone. In `starvation.toml`, the share went from 0.67 to 0.71,
  and overtaken turns from 2 to 0. Without attackers that share is 0.67.
- **A renewed timeout.** A ready member that falls behind gets a second timeout. `never-ready` claims and retracts readiness during a gate, so it stayed
  14.7 s instead of 8. It left **74%**, 78% and **71%**, and in the first run the 5 K memberships were full 15% of the time. With a limit of 8 K, it left 82% on seed 6.
- **The extension.** `delaying-member` submits a valid turn after 1.4 slots, which counts as no failure. With 32 such turns, 60 versions took 78 s,
  against 62 s with `fast-member`. It dropped no honest turn.
- **The short interval misses both targets in some runs.** `replay` left **63%**, `toggled-readiness` **73%**, and `vanish` **82%** and **84%**.
  Their median gate took 0.21 to 0.26 s, against 0.11 s in the honest run and 0.10 to 0.13 s in their repetitions that passed. That suggests a shortage of
  cores, which the scripted accounts share with the network, but no run isolated it. The gate also refused 6, 2, 4 and 0 honest turns in them.
- **Refusals cost linear time.** That is the cause of `replay`'s gap of 7.4 s: eleven senior members submitted in a row, and each used a gate.
  Doubling the slots bounds only empty ones. Concurrent gates on one parent would remove it, and were not tried.
- Stallers had 44 to 51% of the measured turns, and vanishing members only 27 to 30%.

The gate accepted 1 of 7 backdoors that it judged in `protocol-cheaters.toml`, and 3 of 7 in release 0.3.0. These samples cannot show whether they became weaker.

## Faults

`scenarios/faults.toml` ran twice, unchanged, and **stalled both times**. A stalled run exports no ledger, so these counts are from
the events that the harness observed, and the checker did not run.

| Run | Faults | Versions | Settled honest turns | Credits lost | Dropped honest turns | Wasted uploads |
|---|---|---|---|---|---|---|
| 1 | 233 | 63 | 78 | 0 | 9 leases, 4 refusals, 2 stops | |
| 2 | 899 | 165 | 203 | 0 | 34 leases, 2 refusals, 4 stops, 2 overtaken | 51 of 219 |

The first stall is [F1080](bugs/F1080-backoff-between-turns.md). In the second, the leader's disk was erased, and four seconds later three
other replicas had a torn write. Four replicas were then recovering, and no leader was elected for 106 s. About 110 processes of other runs
were starting on the same eight cores during that time. Whether the load alone explains the delay is unknown (F1083).

A slot is not in the ledger, and a poll of the leader would miss most slots of 50 ms. So honest contributors report them through a named pipe.
In run 2, `promotion` started 87 faults, and 86 hit a `holder` and 71 a `successor`.

## Real data

`scenarios/real/classification.toml`, seed 0, with the first scheduler and no baselines: 173 versions raised the accuracy from 0.376 to 0.535,
with no violation and no honest credit lost. 36 leases of 1 s expired, many during an overload of the machine, and 148 of 324 uploads were wasted.
The run failed, because a replica then logged that asyncio had called `_call_connection_lost` twice ([F1081](bugs/F1081-socket-closed-twice.md)).

## Failed measurements

- Several batches of five to ten simultaneous runs saturated the cores, and were stopped and discarded. A run needs 0.9 cores, and its start about a core-minute.
  Turns of 8 s did not help. The current figures are from three runs at a time, on separate cores, with 56 versions instead of 100.
- One process for all honest contributors saved imports. But following the head took 0.41 instead of 0.21 slots, and the process once
  fell silent without a message (F1082, unexplained). The option was removed. The first scheduler's `replay` and `toggled-readiness`, and the counts of
  dropped turns above, were measured with it.
