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

[docs/fault-tests.md](../docs/fault-tests.md) has the figures of the last two.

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
