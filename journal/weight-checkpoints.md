# Checkpoints of weights, and a ledger of 50,000 versions

## Problem

A replica kept three snapshots, and replayed any other version from version 0: 5.5 s for version 900 of
a small model, and in proportion for later ones.

## The interval

At 200M parameters, full weights are 800 MB, a turn is 56 MB, and applying one takes 0.11 to 0.31 s on
four threads. A version every 45 s gives 108 GB a day. These rows are computed from those figures.

Replicas have since [thinned the old checkpoints](archive-policy.md#checkpoints-by-bytes) of models with smaller turns.

| Interval | Extra disk | Longest replay |
|---|---|---|
| 16, as for newcomers' snapshots | 89% | 5 s |
| 64 | 22% | 20 s |
| **128** | 11% | 39 s |
| 1,024 | 1.4% | 316 s |

Old versions are rarely read, so I took the longest interval whose replay fits one address's quota of 60 s.

"Every 128th version" is no bound. If version 130 restores 127, the lineage skips 128, and version 255 is
252 turns from version 0. A version is therefore a checkpoint when its base, the parent or the restored
version, lies in an earlier interval. That needs only its own record, so the archive uses the same rule.

## 500 against 50,000 versions

`python -m benchmarks.ledger_growth --turn-count 200 1000:500 1000:50000 1000:500`, with 8,192 parameters
and one segment per version, on a shared machine with a load of 15 to 55 on 32 cores.

| | Roofline | 500, before and after | 50,000 | Ratio |
|---|---|---|---|---|
| Download of a random version, median | 64 turns at 0.077 ms: 5 ms | 19, 27 ms | 25 ms | 0.9 to 1.3 |
| The slowest of 40 | 10 ms | 37, 68 ms | 38 ms | 0.6 to 1.0 |
| CPU per turn | The same at both sizes | 96, 90 ms | 99 ms | 1.0 to 1.1 |
| Restart | 0.11 s more: 0.04 to list the files, 0.07 to decode their names | 0.94, 1.16 s | 2.35 s, with 1.79 s of CPU | **2.0 to 2.5** |
| Restart, sizes alternating, median of 7 | The same | 0.92 s (0.84 to 1.01) | 1.61 s (1.41 to 1.93) | 1.75 |
| Restart after a reboot | Reading a log of 311 MB | 1.11, 1.44 s | 4.15 s | **2.9 to 3.7** |

The benchmark measures the sizes minutes apart, under different loads, which is why I repeated the
restart with alternating sizes. It is within the factor of two at this size, but it is linear: 14 µs per
blob, so a model with several segments per turn misses. Archiving removes those blobs.

I expected the `stat` of each file to be half of that, as it was in a profile (0.3 s). Taking sizes from
the state snapshot gave 1.45 s instead of 1.61 s. I reverted it: for 0.16 s, a replica would vote with a
truncated blob until the scrubber reaches it.

A reboot misses the target, because the replica checks the checksums of its whole log before it trusts it.

## A child process

A rebuild thread shared the interpreter lock with the event loop. Sixteen segments of 2M parameters took
0.05 s alone, and 1 to 8 s beside a saturated loop. With 2,000 clients joining, that stalled the chain
for 7 s at a new snapshot.

| Option | Finding |
|---|---|
| A process for each rebuild | Not tried. An interpreter's start for each of hundreds of versions would use up an address's quota. |
| `ProcessPoolExecutor` | Not tried. Its child outlives a killed parent, and `spawn` adds a resource tracker. |
| One child that reads calls from a pipe | Chosen. It exits when the pipe closes. The longest gap under the same crowd was 4.3 s, against 4.1 s when idle. |

The main process passes paths and never loads weights, so the walk over the ledger's versions left the thread too. A stored base is
now read twice, to verify it and to replay it. Weights under 1 MiB still use a thread.
