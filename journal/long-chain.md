# 5,000 turns

## Problem

At 600 turns an hour, a week has 100,000 versions. No chain on real processes had exceeded 2,000, and none of that length had faults or new real data.
From turn 1,000 on, the rate should fall by at most 10%, and memory, joining time and restart time should grow by at most 25%.

## Method

`scenarios/real/long-chain.toml` has a transformer of 29,920 parameters, three replicas, two validators and five processes of contributors, all on four cores.
Each turn is a new account with an empty directory and 1,024 sequences of 16 bytes that no other turn has. The text is 200 MB from 21 Debian packages, with runs of spaces collapsed:
the documentation of Linux, GHC, Python, pandas, Perl, PostgreSQL, LLVM, CMake, Git, Sphinx, Vim and Debian's policy, manual pages in three languages, GCIDE, WordNet, FOLDOC, the Jargon File and fortunes.
Each collection has its own mix of packages. One replica and one validator are never killed, because a restart would hide a leak.

`python -m benchmarks.long_chain` prints the table below. The run, at 3760d504, differed from that command in three ways. A script wrote the same kind of split in advance, with 7,000 collections.
The harness polled replicas every 0.2 s instead of 0.05 s. A thread in each replica logged its heap once a minute.

## Result

One run: 5,000 versions in 2,355 s, through 53 kills, 15 partitions, 14 pauses and two emptied disks. Of these faults, 25 hit the leader. Nobody intervened.
The median gap between versions was 0.39 s, the 99th percentile 1.6 s and the longest 6.6 s.

| Versions up to | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | Last against second |
|---|---|---|---|---|---|---|
| Versions a second | 2.43 | 1.92 | 2.14 | 2.26 | 1.95 | +2% |
| Control loop, CPU ms | 10.5 | 12.7 | 12.7 | 11.3 | 12.0 | -6% |
| Faults | 13 | 20 | 16 | 16 | 19 | |
| CPU s a version: replicas | 0.40 | 0.51 | 0.48 | 0.48 | 0.63 | +23% |
| Validators | 0.45 | 0.49 | 0.47 | 0.45 | 0.47 | -4% |
| Contributors | 0.59 | 0.64 | 0.64 | 0.57 | 0.60 | -5% |
| From a newcomer's first request to its turn, median s | 1.00 | 1.17 | 1.13 | 1.04 | 1.15 | -2% |
| Restart of a replica, median s of 34 in all | 2.39 | 2.63 | 2.79 | 2.93 | 2.59 | -2% |
| Restart of a validator, median s of 18 in all | 4.28 | 5.06 | 5.79 | 4.46 | 4.51 | -11% |
| Median MB: the replica that was never killed | 177 | 194 | 198 | 217 | 238 | +23% |
| The validator that was never killed | 874 | 884 | 885 | 885 | 893 | +1% |
| The restarted validator | 874 | 886 | 806 | 829 | 1,060 | +20% |
| The contributor that grew most | 429 | 435 | 448 | 450 | 450 | +3% |

- **Other work changed the speed of these cores.** The control is a fixed JSON loop on the same cores, whose CPU time varied by a factor of 2.5 that evening. Against the first
  interval, the last is 20% slower, and 8% after scaling by the control. Against the second, it is 4% slower after scaling.
- **The replica's memory is at the limit.** Against versions 501 to 1,000, it grew by 27%. Its Python objects fell again near version 4,000, when its caches reached their 4,096 items,
  and it ended at 231 MB for the last 500 versions. That suggests a plateau, which only a longer run can show.
- **A replica with an empty disk needs time in proportion to the chain:** 53 s at version 1,215 and 190 s at 3,945. It replays the whole log and fetches every unarchived blob.
  The second recovery explains the replicas' CPU time in the last interval: versions 4,501 to 5,000 cost 0.50 s each.
- **Pay ran out before the chain did.** Of each 1,000 settled honest turns, 36, 85, 208, 655 and 944 earned nothing. The model had stopped improving, with a held-out loss
  of 2.51, 2.48 and 2.47 at versions 1,152, 2,816 and 4,096. `init` had warned that 1,024 secret examples last 146 to 341 turns.
- The gate refused 247 of 5,247 honest turns. It accepted 20 of 117 submissions of cheaters, which earned 30 credits in all.
- The harness held version 5,020 until all 112 faults had ended. Its checker then found no violation of a promise. The test loss fell from 3.49 to 2.46.

## Earlier attempts

| Attempt | Stopped at | Why |
|---|---|---|
| Sequences of 64 bytes, 4,096 secret examples | 52 versions | 0.4 versions a second. An audit took 2.1 CPU s. |
| `whitened-muon`, the target's optimizer | About 500 | The gate refused 311 of 808 honest turns, and a replica grew from 118 to 283 MB ([F1562](bugs/F1562-closed-connections-grow-memory.md)). |
| One update a turn, to lower the norm | 55 | It refused 41 of 96, half of them for `harm`. |
| `muon`, with garbage collection by time | About 2,300 | The replica still grew from 206 MB at version 1,000 to 260, by fragmentation. |

So the finished chain does not exercise a steered rate. It used the scenario of commit 3760d504. The scenario has since returned to the optimizer, the turns,
the secret examples and the cheaters of the second attempt, because the easier workload hid [F1580](bugs/F1580-refusals-at-the-cap.md). It was not run again at its full length.

### Why honest turns were refused

The first guess was the heterogeneous text. It was wrong: by quartile of a collection's distance from the overall mix, 23, 36, 36 and 26% were refused.
In 78 instrumented turns of an offline chain, 16 of 17 refusals came from the slope alone, although half of a delta lowered the test loss on average.
A turn of eight updates has 1.43 reference norms, which is at the cap, and the cap costs 1.8 of the 2.2 standard errors that a slope may be negative. Once the true slope at the anchor
is near zero, a normal error refuses 35%. This is open as F1580 in [the gate's entry](bounded-gate.md).

## Storage and downloads at 25M trained parameters

The sizes are from 120 versions of `scenarios/real/target.toml`, at 413 an hour. A snapshot had 102.5 MB, and an upload 1.90 MB on average and 2.84 at most.
A checkpoint every 128 versions adds 0.80 MB to each.

| Versions an hour | A replica's GB a day, computed from the mean upload | From full uploads of 3 MB |
|---|---|---|
| 413 | 27 | 38 |
| 750, for 600 paid people | 49 | 68 |
| 900, the default interval | 58 | 82 |

The 168 contributors of that run received 150 MB on average and 238 MB at most, beyond the backbone. A faster chain adds versions to each wait, so this needs measuring again at 750.

## Constants that count versions

| Constant | At 750 versions an hour | Decision |
|---|---|---|
| A catch-up searches 64 versions | 5 minutes | By bytes: [F1410](bugs/F1410-endless-catch-up.md) |
| A mirror keeps a snapshot for 32 | 2.6 minutes | By bytes: [F1560](bugs/F1560-mirror-deletes-snapshot.md) |
| A snapshot every 16 | 77 s | Kept. Each version has one newcomer, so an interval n costs 1.5 n MB of downloads and, on five replicas, 500 / n MB of writes. The sum is lowest at 18. Spacing by bytes would give 33. |
| A replica caches three snapshots | | Kept. Links below 10 Mbit/s can need a fourth, which is then rebuilt. |
| A checkpoint every 128 | 10 minutes | Kept. It bounds a replay, and stored archives depend on it. |
| Copies among 33, anchor of 24, steering every 8, export of 32, decay of the rate, pay history of 256 | 40 s to 20 minutes | Kept. They describe the model's path or a sample's size, which do not depend on the clock. |
| A backdoor's ancestors, 256 | 20 minutes | Kept. An accomplice pays for versions, not for time. |
| The challenge window, 5 turn durations | 100 s instead of 15 minutes | [F1563](bugs/F1563-short-default-window.md). It matters only for tasks that accept evidence. A longer default would delay everyone's pay. |

## A validator's state

Its containers in memory are bounded. On disk, it keeps 512 directions, and a signature of 64 bytes for every version, which each audit scans.
That takes 0.22 s for 200,000 versions, or 11 days, and would reach the interval after about eight months. Scanning pages with NumPy took 0.13 s, in three alternating runs,
because fetching rows dominates. It was not kept. A validator with an empty disk still replays every version before it audits. Both are open as F1564.

## A follower's writes (U31)

Above 256 MB of trained weights, a contributor wrote the previous version to a file at each new one, also while it only waited for its turn. It now does so only during a training session,
which needs that memory. By the default counts of calls and members, that removes two thirds of the writes. It was not timed, and smaller models never wrote.
