# Fault injection on real processes

## Problem

The deterministic simulator runs the core, but not aiohttp, SQLite, TLS, the client or the
contributor. Faults had to reach those too, with no hooks in production code, no root and no
compiler, and the report had to count only faults that did something.

## Mechanisms

| Need | Chosen | Not chosen |
|---|---|---|
| Partitions | One TCP proxy per source and replica, which withholds bytes and delivers them after healing | Firewall rules and network namespaces need root. Resetting connections is the easy case: the sender learns at once, and no stale request arrives later. |
| One-way partitions | Block the connections that one side opens | Dropping one direction of the bytes stops TLS handshakes and pongs, and so becomes a two-way partition. |
| Power loss | A launcher journals each `os.fsync`, and the harness damages what the journal lacks | `LD_PRELOAD` needs a compiler, and a FUSE or loop device needs privileges. |
| A torn log write | Hold a commit before it returns, kill, and overwrite the end of its last WAL frame | Cutting the WAL at a random offset loses synced commits, which is an old disk and not a torn write. |
| A full disk | `prlimit` with a file size of 0, and separately `ENOSPC` from fsync | The limit alone stops a replica at its next log write, so blob writes never get to fail. It also blocks the log output, which therefore goes through a pipe. |
| Upload triggers | The proxy sees a chunk above 4 KiB, forwards half, and fires | Polling the store would miss it: an upload of the tiny task takes about 20 ms. |

None of the rejected options was built. They were ruled out by the constraints above.

## What the runs found

No run lost, forked or double-paid anything. The findings were in the layers that the deterministic
simulator does not run.

| Finding | Seen as | Fix |
|---|---|---|
| A client that forwarded its writes through a follower ignored every probe that named the unreachable leader. When that follower fell silent too, the client waited out its 4 s timeout, and the lease is 3 s. | An honest holder paid 100 credits, after a client partition and then lost replies, in the first 24 faults of `faults-long.toml` | Such probes now select another follower, or the leader itself if it answers. |
| A resumed replica answered the pings of peers that had left, and the write raised out of the handler. | 23 tracebacks in the first 92 faults | The connection ends quietly, also during the handshake. |
| A full disk ended a replica with a traceback. | `LogWriteError` | The command prints one line. |
| A response whose index could not be stored was withheld from the caller, but reported to the observer as received. | Tracebacks of a failed fsync led to it. The checker could have seen a read go backward. | The attempt is reported as failed. |

## Mistakes in the harness

- The harness first followed the ledger with an ordinary client. A long poll at a paused replica
  made it almost 4 s late, so `submission` and `window_end` fired at arbitrary times. It now reads
  from the leader of the highest term, with a timeout of 0.5 s.
- That put the feed ahead of the scorer's client, which asked a lagging follower for a version that
  it did not have yet. Three runs ended with `not_found`, which was the correct answer.
- The first check of outage costs counted every abandoned turn that its holder had not withdrawn.
  An inconclusive gate also abandons a turn, and says nothing about outages.

## The harness can fail

Each mutant removes one line, and ran on three replicas.

| Mutant | Faults | Result |
|---|---|---|
| No fsync of a blob before its rename | Power loss of all replicas at an acceptance | The first fault stalled the run, with blobs that no replica could repair. |
| No voiding after a period without polls | Three client partitions of 4 s during an upload | Three violations of `check_outage_costs` |

## Open

- A leader that its peers reach but validators do not stays leader, because only the public port
  forwards. Turns are then voided at the gate's timeout. That costs chain time and no credits.
- The leader cannot tell a holder's own network failure from one that cuts only her off from the
  leader. Her protection is that forwarding starts within her lease: after about 1.5 s of 3 s.
- The long scenario found the forwarding bug within two minutes, and about 1,000 short overlapping
  faults on the same code did not. Frequent leader changes void most expired turns, and so hide
  mistakes in who pays. Both kinds of schedule are needed.
