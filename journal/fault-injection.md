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
| The same bug, when the replica that had been unreachable was elected again within 30 s | 2 of 106 honest turns were voided in the first full leader run | The same fix. The next two runs lost 0 of 101 and 0 of 107. |
| Followers that were fetching a blob from a paused leader kept waiting for it after an election, until their 3 s read timeout. The new leader cannot commit without them. | A commit delay of 3.23 s at the `replication` trigger. The cause is inferred from that time and from the code. | The fetch resumes at each new leader. |
| aiohttp raises `InvalidStateError` if a handler ends together with the shutdown timeout. | One traceback in 1,010 faults, from a replica with a full disk | Handlers are cancelled at once. |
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
  An inconclusive gate also abandons a turn, and says nothing about outages. It gave 20 false
  violations in the first leader run.

## Runs

| Scenario | Code | Result |
|---|---|---|
| `faults.toml` | Before the forwarding fix | 1,010 faults in 1,182 s, no violation, and the aiohttp traceback |
| `faults.toml` | With it, before the fetch and shutdown fixes | 1,010 faults in 1,407 s, passed. The manual's figures. |
| `faults-leader.toml` | Before the forwarding fix, load average 12 | p95 of kill, pause and partition: 1.30, 1.16 and 1.26 s |
| `faults-leader.toml` | With it, load average 14 to 45 | 1.85, 1.48 and 1.43 s |
| `faults-leader.toml` | With the fetch fix too, load average 36 to 55 | 1.72, 2.08 and 2.06 s. The manual's figures. |

The machine's load differs too much for these to show what the fetch fix gains.

## The harness can fail

Each mutant removes one line, and ran on three replicas.

| Mutant | Faults | Result |
|---|---|---|
| No fsync of a blob before its rename | Power loss of all replicas at an acceptance | The first fault stalled the run, with blobs that no replica could repair. |
| No voiding after a period without polls | Three client partitions of 4 s during an upload | Three violations of `check_outage_costs` |

## Open

- In the second run of `faults.toml`, no leader was elected for 105 s although no fault was active.
  Replicas 0, 2, 3 and 4 were RECOVERING after a power loss, so the election needed all five.
  Replica 1 was ACTIVE with a shorter log. It had been paused across the power loss, and again, with
  replica 4, while the others started. All five answered status requests, none lacked a blob, and
  the term stayed at 178, so no pre-vote succeeded. Replica 3, with the longest log, finally won.
  105 s is also the sum of TCP's first nine retransmission timeouts, so the first suspect is one
  peer connection that was opened to a paused process. It may be in the transport or in the proxy.
  It has not been reproduced.
- A leader that its peers reach but validators do not stays leader, because only the public port
  forwards. Turns are then voided at the gate's timeout. That costs chain time and no credits.
- The leader cannot tell a holder's own network failure from one that cuts only her off from the
  leader. Her protection is that forwarding starts within her lease: after about 1.5 s of 3 s.
- The long scenario found the forwarding bug within two minutes, and about 1,000 short overlapping
  faults on the same code did not. Frequent leader changes void most expired turns, and so hide
  mistakes in who pays. Both kinds of schedule are needed.
