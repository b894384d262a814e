# Faults on separate machines

## Problem

On one machine, a power loss is an imitation: a launcher tears the files that Python has not fsynced, and it
cannot see SQLite's writes at all. Only a machine that really drops its page cache tests the fsync calls, and
only real links test the timeouts.

## Options

| Option | Why not, or why |
|---|---|
| Let `simulate` start and fault processes over SSH | It adds a deployment tool and credentials to the product, and still cannot cut power. Not built. |
| A separate load generator and checker | A second copy of the engine. Not built. |
| **`remote_replicas`: `simulate` writes the network, runs the clients and checks, and someone else starts the nodes** | Chosen. About 20 lines. All clients stay on one machine, so the history keeps one monotonic clock. |

The price is that the harness does not know the fault schedule. It records refused connections only. For the
mixed run, the ten partitions without a majority were added to the history afterwards as `majority_outage`
records, and `simulate --check` passed again.

## Runs

These had no streams or standbys. [Later ones](#with-streams-standbys-and-provisional-starts) did.
The mixed run had 28 power losses, 42 partitions and 1,055 process faults in 1,475 s, and an empty machine caught
up on 4,456 entries in 15 s. The last run had 30 power losses and 475 process faults in 615 s.

| Commit | Run | Result |
|---|---|---|
| f4cbaa9 | 120 turns, about 290 faults | No violation. Replicas logged a traceback whenever a pong met a closing connection. |
| 1d7f096 | Mixed faults, 480 turns, 181 terms | No violation and no traceback. Two honest turns were voided. One noise delta was accepted. |
| 73fc01a | Power losses, 220 turns | No violation. It was run because the log scrubber, added after the mixed run, checkpoints SQLite's write-ahead log. |

A replacement machine first received newer code than its peers. It was given the same files before its
replica started, so no run mixed two versions.

## Observations

- A replica that rebooted does not count toward a majority until it has recovered. Two reboots beside a
  partition or a pause therefore stop the ledger for longer than plain Raft would. One validator saw no
  leader for 30 s in the mixed run.
- In the mixed run, 12 of the 22 holders who vanished or submitted late were voided instead of fined, since
  a leader change overlapped their lease. Frequent faults make vanishing cheap.

## With streams, standbys and provisional starts

The runs above predate the pipeline. These repeat them on five replica machines in three sites, with the same
round trips. Times in the logs of different machines agree within tens of milliseconds.

| Commit | Run | Result |
|---|---|---|
| About 0ba9afc | Independent check, 30 faults, 213 versions | No violation |
| About 0ba9afc | No faults, a model of 38M parameters | See [Large submissions](#large-submissions) |
| 81ace0d | Independent check without faults, 271 versions | Not finished: the checker's one account exhausted its documented limit of ledger writes, and blocked. It now has 30. None of 520 turns was disrupted, and 48 had a spot check. |
| f95fb6e | Independent check, 68 faults | No violation |
| f95fb6e | `simulate`, mixed faults | No violation, also with its eight partitions without a majority added to the history |
| f95fb6e | `simulate`, power losses | No violation |
| f95fb6e | `simulate`, 58 losses of the leader, 360 turns | No violation, and one honest turn was voided. Its delays showed [a defect](#clients-stayed-with-the-nearest-replicas). |
| 1e19914 | Independent check, 64 faults | No violation |

### The independent check

The [outside checker](promise-check.md) ran on a machine of its own, with two real contributors, two scripted
followers, a scripted cheater, challengers and the operator's commands. Four more real contributors ran on two
machines in the other sites, and those machines were targets. Each run ended with closing, a power loss of all
replicas, the removal of their weights snapshots, and a download of every version from every replica.

| | f95fb6e | 1e19914 |
|---|---|---|
| Power losses: one replica / one site / a majority / all five | 5 / 4 / 2 / 7 | 5 / 4 / 0 / 4 |
| Power losses of contributors' or validators' machines alone | 10 | 6 |
| Partitions, also one-way | 24 | 25 |
| Slow disks; packet loss; clock skew | 4; 4; 4 | 8; 6; 6 |
| Kills and pauses of the leader; machines destroyed and replaced with new keys | 3; 1 | 0; 0 |
| Versions; weights files rebuilt and hash-checked | 542; 2,710 | 286; 1,430 |
| Streams on which the follower became provisional; statements that show no cost | 222; 1,264 | 121; 562 |
| Ciphertexts decrypted with a given key; of superseded turns, which no key decrypts | 618; 400 | 497; 245 |
| Superseded standbys; rewards with a fee; spot checks; promotions | 414; 362; 94; 20 | 218; 191; 48; 6 |
| Rejected cheats; challenges, all dismissed | 25; 161 | 9; 79 |
| Statements recomputed; payout batches; holds after a cold start | 4,959; 17; 5 | 2,476; 8; 3 |
| Credits lost by contributors who were not targets; who were | 0; 1,000 | 0; 100 |
| Checks | 473,086 | 230,442 |

The first run had two more validator machines. With the other five validators paused, a partition cut the
leader off from all of them for 18 s. It also cut the leader off from the targeted contributors for 15 s, which
cost them nothing.

Its ten fees were expired leases. Nine followed a power loss of the contributor's own machine, since a restart
takes longer than the lease of 3 s. The tenth came when her disk was slowed to 20 operations a second. The likely
cause is that the client fsyncs each new ledger index on its event loop, which also sends the heartbeats. That is
not confirmed, and not changed. The one fee of the second run followed a power loss of her own machine.

Not checked here: an upheld challenge, the privacy of data, and the resumption of a turn after a power loss.

### Clients stayed with the nearest replicas

In the run of leader losses, a new leader was elected 1.2 to 2.0 s after each of 15 partitions. But the 9 that cut
off the clients' own site delayed writes by 5.3 to 6.0 s, past the end of the 4 s partition. The other 6 took 1.5
to 2.0 s.

The client rotated retries over the replicas with the lowest latency. A refusal without a leader does not make a
replica suspected, and the random choice at every fifth failure applied only to reads. So writes and heartbeats
alternated between the two replicas of the minority, although the majority was reachable. A near replica that is
recovering has the same effect. On one machine all replicas are near, so no test had shown it, and no checker
bounds the time of a refusal.

| Option | Why not, or why |
|---|---|
| Suspect a replica that names no leader | During an election all do, and reads would then avoid healthy replicas. Not built. |
| Skip replicas that have already refused this call | Once all have, distance decides again. Not built. |
| **Try the replica with the fewest such refusals in this call, and the nearest among those** | Chosen. First attempts and reads are unchanged. |

Afterwards, 6 such partitions delayed writes by 2.5 to 2.9 s. That writer was a single client with five writes a
second, and the time includes up to 0.3 s until the partition took effect.

### Large submissions

Six contributors trained turns of 15 s, with submissions of 28 to 38 MB and no faults.

| Replicas' links | Turns | Spot checks | Disrupted turns | Elections |
|---|---|---|---|---|
| No cap | 14 | 2, submitted 0.2 s after the draw | 0 | 0 |
| 200 Mbit/s each | 6 | 2 | 5 | 2 |

So the followers' prefetch of standbys' segments (684ea84) works across sites. The cap is below this run's demand
on the leader, which is about 325 Mbit/s for two streams to four replicas and four contributors. Transfers are not
paced, so heartbeats probably waited behind them. No honest turn lost credits, but a leader needs spare bandwidth.
