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
| `faults.toml` | With it, before the fetch and shutdown fixes | 1,010 faults in 1,407 s, passed |
| `faults-leader.toml` | Before the forwarding fix, load average 12 | p95 of kill, pause and partition: 1.30, 1.16 and 1.26 s |
| `faults-leader.toml` | With it, load average 14 to 45 | 1.85, 1.48 and 1.43 s |
| `faults-leader.toml` | With the fetch fix too, load average 36 to 55 | 1.72, 2.08 and 2.06 s |

The machine's load differs too much for these to show what the fetch fix gains.

## The harness can fail

Each mutant removes one line, and ran on three replicas.

| Mutant | Faults | Result |
|---|---|---|
| No fsync of a blob before its rename | Power loss of all replicas at an acceptance | The first fault stalled the run, with blobs that no replica could repair. |
| No voiding after a period without polls | Three client partitions of 4 s during an upload | Three violations of `check_outage_costs` |

## No leader for 105 s

In the second run of `faults.toml`, no leader was elected for 105 s although no fault was active.
Replicas 0, 2, 3 and 4 were RECOVERING after a power loss, so the election needed all five. Replica 1
had been paused across the power loss, and again, with replica 4, while the others started. All five
answered status requests, none lacked a blob, and no pre-vote succeeded.

The first guess was one peer connection that stayed open without delivering, because 105 s is the sum
of TCP's first nine retransmission timeouts. Five bare `PeerTransport` processes went through that
sequence 1,883 times with random timing, three quarters of them behind the proxies. All 20
connections always delivered within 0.9 s.

The full harness stalled at the first attempt. The difference was the background load, which ran in
the event loop that also carried the proxies:

1. An outage fills the load's 128 pending calls, which retry and probe. A pause makes them time out,
   and a timeout discards the client's connections, so the retries need TLS handshakes.
2. The loop saturates. The median time of an immediate refusal rose from under 0.1 s to about 4 s.
   That is the client's timeout, so the overload sustains itself after the faults have ended.
3. Consensus messages pass through the same loop. Round trips of pre-votes reached 1.2 s, and a round
   lasts 0.7 to 1.4 s. A connection has 2 s to open, and one replica received nothing for 40 s. The
   replicas' own loops kept ticking about 45 times a second.

With the sequence repeated every 20 s at a load average of 50, there was no leader for 76 s. The table
has the time from the start of the last replica to a leader, with the sequence repeated every 40 s.
The two runs of a row were simultaneous, at a load average of 20 to 37. Both had pings from the sender
only, so that change is no cure.

| Cores of a run | Load in the harness's loop (s) | Load in its own process (s) |
|---|---|---|
| Any | 12.4, 4.0, 6.3, 3.7 | 0.4, 1.2, 1.4, 0.6 |
| Any | 4.5, 6.3, 3.8, 2.5 | 0.1, 1.4, 1.0, 1.0 |
| 2 | 13.4, 5.0, 6.5, 4.8 | 2.7, 0.4, 1.4, 1.7 |
| 1 | 16.6, 9.4, 4.3, 14.5 | 1.7, 2.4, 1.6, 2.9 |

The load now has its own process, with the same rates and limits. Discarding a client's connections
only once for simultaneous timeouts was tried instead, and did not help: 5.0, 13.1 and 4.8 s, and once
no leader before the next sequence.

## Open

- The original 105 s without a leader is attributed to the harness's saturated loop by inference. That
  run's history was not kept, and no single reproduced stall was as long. The sequence and the symptoms
  match, and a validator's log shows a timeout through the proxy of a running replica. The runs under
  "Runs" predate the load's own process, so their delays may include this effect.
- A leader that its peers reach but validators do not stays leader, because only the public port
  forwards. Turns are then voided at the gate's timeout. That costs chain time and no credits.
- The leader cannot tell a holder's own network failure from one that cuts only her off from the
  leader. Her protection is that forwarding starts within her lease: after about 1.5 s of 3 s.
- The long scenario found the forwarding bug within two minutes, and about 1,000 short overlapping
  faults on the same code did not. Frequent leader changes void most expired turns, and so hide
  mistakes in who pays. Both kinds of schedule are needed.

## Repeat on an idle machine

The first runs shared 32 cores with other work, at load averages of 12 to 55. Leader loss then had a p95 of
1.72 s for kills, 2.08 s for pauses and 2.06 s for partitions, with a maximum of 3.44 s. A repeat
at commit 73fc01a on an idle 8-core machine had 1.13 to 1.29 s. In `faults.toml`, the
longest time without an accepted turn fell from 142 s to 36 s. Both repeats still had the load in the harness's
process. One attempt with the separate process failed at its start, because that machine's ephemeral ports
overlapped the replicas' range.

## A retry that was never recorded

The first run of `faults.toml` at f95fb6e ended with two violations of `check_refusals`: every attempt of a request was
refused, and yet the ledger applied it. In both, the last answer was a retryable 503, and a fault killed the
contributor 4 and 290 ms later. A client records an attempt when it ends, so the retry in flight was missing from the
history.

The other explanation was a replica that refused a request and kept it. In the second case, the first attempt had waited
2.3 s at a leader that was being deposed, which made that plausible. But the request is in the sixth entry of
the next term, after five that lack it, and at the time of the kill. In the first case, a follower's
redirect is followed by the request in the leader's next entry.

| Option | Verdict |
|---|---|
| **Record each attempt before it is sent** | Exact. It needs a second hook in the production client. Chosen in the end. |
| Treat every 503 as an unknown outcome | The check would miss a `not_leader` for a request that is applied. |
| Exempt a request if its last answer was retryable, and a fault killed that client within 10 s | Chosen first, in 17fabd1. It misses a false refusal in those 10 s. |

The recorded run passes the changed check. A second run passed the original one.

The exemption hid the fault that the check is for: a false refusal passed if its client died 9 s later. Validators
had a wider gap, because they recorded no temporary refusal at all. Now a `request_sent` record precedes each attempt,
and only one without its exchange leaves the outcome unknown.

`check_outage_costs` had a similar gap: any fault of the holder excused a fee, even a wrong clock. Now the fault must
have fired, and be of a kind that stops her process or cuts it off from every replica.

## Too few turns

On a fast idle machine, `faults-leader.toml` accepted 359 of its 360 turns within 109 of its 120 faults. The harness
holds the last turn until the faults end, most triggers need a turn, and so it reported a stall. The scenario now has 480
turns. The machines of these runs had ephemeral ports from 16,384 on, so the harness's port range was moved below that.

## Found by repeating the test suite

A request that was still queued when a full disk stopped its replica read the closed entry cache, and logged
a traceback. A replica now refuses requests from the moment its runtime ends.
