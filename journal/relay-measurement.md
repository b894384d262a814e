# Measuring the overlapped relay

## Problem

The harness assumed one turn at a time. With a pipeline, the target loss is reached within 10 to 25 versions, so
a few seconds of bias in the harness move the headline by 10%. [performance.md](../docs/performance.md) has the
results. All numbers here are single runs on seed 0, unless they say otherwise.

## What the harness had to change

| Question | Options | Choice |
|---|---|---|
| Stopping at exactly `turn_count` | A pause races with the leader, which fills several vacancies at once. Funding one reward at a time fails because unspent rewards return to the pool. Lowering the depth at the end changes the interval. Surplus members who withdraw pay a fee. | The parameter `max_version`: one comparison in the ledger, and no race |
| Scoring | A thread of low priority shares the interpreter lock with the link proxies, and would need most of a core | After the run, on all cores. `demo` still scores live. |
| Steps | One record for each turn loses a killed member's steps, and hides idle time | One record for each run of steps on one version |
| Slow CPUs | Stretching wall time multiplies the wait for a core too | Stretch the thread's CPU time |
| An ideal relay on a machine of another speed | `reference_step_count` counted its steps at the contributors' speed, which would now credit it with bfloat16 | Removed |
| Cheaters | Without the self-check, a no-op forfeits 400 credits | They run the stock client, and pay about 20 |
| The naive relay | It sent full weights through one server | Deleted: the bound of FLARE's cyclic workflow is that relay |

Three faults appeared only with real overlap:

- Every end-to-end test had one honest contributor, so no turn was ever rebased. The first real run reported 297
  false violations, because the checker expected a turn to keep the parent of its assignment.
- A cheater who queues at version n has her turn at about n + 12, so the first 12 turns were always honest. Releasing her
  earlier then put the vanishing accounts, which load no torch, into the first two turns, and cost 3.5 s of 22.
  The first scripted accounts now take seeded positions in the initial queue.
- Each pool account selected a backend and collected garbage, for 0.9 s of CPU on text, against 2.3 s of steps.
  A process now selects once.

## Where the time went

The first runs had efficiencies of 1.4 to 2.4, when the offline chains were at 3.5 to 8.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Members ran out of steps | Fine-tuning used 0.9 cores for steps at depth 4. The median collection allowed 18 steps. | Epoch limits and batch sizes by task | Masked photos: about 1.4 to 4.5 with 10 epochs instead of 4, though the first run had a busier machine. Fine-tuning gained nothing. |
| The gate read 512 examples for an undecided turn | 0.5 to 0.95 s instead of 0.11 s, in an interval of 1.25 s, and then it accepted | It stops at 128 unless the estimate fails | Median gate on fine-tuning 0.5 to 0.23 s on the same kind of machine |
| The offline chain assumed a delay of T/8 | The real one is 0.21 T, of which the upload is 0.135 T | Tuning at the real delay | |
| Other jobs on the machine | 1.5 intervals between versions, against 1.1 | One run on each idle machine | |

The tuned defaults then gave 3.0, 4.0, 5.6 and 3.4 on classification, fine-tuning, masked photos and text.

**A deeper pipeline did not help.** Offline, depth 8 gained 7 to 20%. On the cluster, depth 7 gave 3.1 and 3.5 on
classification and fine-tuning, against 3.0 and 4.0. Versions were 1.5 to 1.7 of the shorter intervals apart, because
one step on the head, the encoding, the gate and the download do not shrink. Holders also sent only a third to
two thirds of the bytes that they send at depth 4.

**The limit is the number of collections per second, not compute.** On fine-tuning, one trainer without any transfer
reached the target after 11 collections and 13 s; Mirelay took 22 s. A version waits for one upload, so a relay adds
one collection per handoff, however many members train. Averaging adds several per round. That is why the peers' bounds win on
loopback, and why depth 1 is far below its target on fine-tuning: a cheater there holds the chain for a whole turn, and the
median honest turn lasts under half of one.

## Keeping the comparisons strong

- Version 0 depends on the operator's measured step count. Three initializations of fine-tuning with one seed had test losses
  of 1.20, 1.31 and 1.48. So every row of one scenario and seed shares a version 0 and an ideal relay.
- The ideal relay's best rate moved with the new version 0: on classification, 1e-4 became 2e-5. The reported runs use
  the best of three or four rates on each seed, which favors the ideal relay.
- A peer's fixed costs weigh 36 times more with 5 s turns than at full size. A round of Flower took 7 to 17 s with
  at most 4.5 s of training. So `benchmarks.peers` also reports a bound without any framework, and the targets are judged against it.

The peers' grid had learning rates of 0.5, 1 and 2 times ours, and rounds of 0.5, 1 and 2 times our time and epoch limits. Its
best cells on home links, with Mirelay's time:

| Scenario | Mirelay, s | Cyclic: rate, round, s | Averaging: rate, round, s |
|---|---|---|---|
| Classification | 44 | 2, 0.5, 281 | 2, 0.5, 113 |
| Fine-tuning | 22 | 1, 0.5, 97 | 2, 0.5, 53 |
| Masked photos | 29 | 0.5, 2, 82 | 1, 2, 50 |
| Text | 35 | 1, 1, 131 | 1, 1, 88 |

Seven of the 72 cells had not finished. Several best cells are on the grid's edge, so the reported runs take the best of three
cyclic and five averaging settings on each seed. Compression was not tried for the peers. With Mirelay's codec,
averaging should come much closer to its loopback bound.

## The second measurement

`benchmarks/learning_speed.py` replaced a procedure of many manual steps. Its runs are from 29a0219, and the second runs from 7214c8f. Both precede
the [limits on large deltas](large-deltas.md) and the [test for augmentation](untuned-dataset.md).

| Geometric mean | At 62458a7 | At 29a0219 |
|---|---|---|
| Default; float32; depth 1; loopback | 4.3; 3.3; 1.8; 5.1 | 4.8; 3.3; 2.1; 5.3 |
| Contributors paid per hour | 67 | 56 |

The gain in efficiency is within the noise: a second run of classification with seed 1 gave 5.5 instead of 8.7. That seed's ideal relay is
nearly flat, and its target loss needs only 8 to 13 s. The ideal relay's rate is now chosen among six concurrent runs without a time limit,
and then timed alone. Only on one seed of Fashion-MNIST was the best rate on the grid's edge.

**Most of the lower rate of payment came from the harness.** [Admission by latency](fees.md) keeps a slow device waiting, and each process serves its
accounts in sequence, so one such device blocked all accounts behind it. The time between versions on fine-tuning rose from 1.4 s to over
3 s during a run. A pooled account now leaves when its call ends for its latency, and counts as refused. Fine-tuning stays below 65 even so.

The same investigation found that a real client timed its step only once, so a machine that was busy then stayed excluded. It now measures
again at each call while its latency is over the limit.

At 62458a7, a handoff took 0.45 intervals for the upload, 0.18 for the download and the rebase, 0.13 for the gate, and 0.03 each for the encoding and
the commit. Mean pay on classification rose from 12 credits for under 200 photos to 78 for over 1,600.

## Accuracy of the links

`python -m benchmarks.link_shaping`, on the dedicated machine. Rates are downlink / uplink in
Mbit/s. Timers add about 2 ms to a round trip. There is no packet loss or slow start.

| Setting | 1 connection | 4 connections together | Round trip, ms |
|---|---|---|---|
| 100 / 20, 40 ms | 97.3 / 19.9 | 99.6 / 19.9 | 41.2 |
| 49.5 / 9.9, 0.89 ms | 49.3 / 9.9 | 49.3 / 9.9 | 2.5 |
| 5 / 1, 200 ms | 4.99 / 1.00 | 4.99 / 1.00 | 202.3 |
