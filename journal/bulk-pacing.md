# Bulk downloads yield the link

## Problem

TCP shares a link among connections, so a crowd of downloads filled the queue that heartbeats pass through. On links of 200 Mbit/s, 60
downloads caused three new terms in 25 s, and the chain fell from 22.8 to 9.7 versions a minute. The old limit of 50 MB/s assumed
a link of 1 Gbit/s, and applied only while a called device was downloading.

## Options

| Option | Result |
|---|---|
| A configured rate | Not tried. Operators do not know their share of a link, and a wrong default stops the chain. |
| TCP-LP, or a DSCP mark | Not tried. One needs a kernel module, and the other a network that honors it. |
| The downloads' own round trips | Not tried. They mostly measure the queue of each client's home link. |
| The round trip to the peers | Chosen. It is the delay that consensus has, and it includes a busy event loop. |

One token bucket grants every block, also to workers. Dividing the rate among workers in advance would
waste the share of slow clients. Blocks shrink as downloads multiply, because a client repeats a silent download on another replica after 1 s.

## The controller

These figures are from the fluid model in `tests/replica/serving/test_pacing.py`, with feedback that is 0.2 s late, at 20 Mbit/s to 10 Gbit/s.

| Controller | Utilization | Longest queue after 10 s | Queue on finding the capacity from below |
|---|---|---|---|
| Accelerating increase, and a decrease of 8 to 25% above the target | 79 to 84% | 330 ms | 330 ms |
| PI on the logarithm of the rate, searching at up to 10% a step | 93 to 100% | 25 ms | 120 to 150 ms |
| The same, at up to 6% | 89 to 100% | 33 ms | 90 to 120 ms |

The first oscillates: it decreases several times before the first decrease shows, and the long way back accelerates it into the
next overshoot. On real links of 1 Gbit/s, the second gave a read p99 of 177 to 2,553 ms by replica, and the third 56 to 117 ms. Each
reader's rate was also lowered from 10 to 1 a second between those runs, which shortens its own queue, so the step's share of that gain is unknown.

## The second design

The first design, above, left the chain 57 to 98% of its rate. Each row below is one run on five machines in three sites, and adds to
the row before. Two figures in a cell are two phases of that run. The p99 is that of the worst replica.

| Change | Idle, versions a minute | 600 downloads: rate kept, read p99 | 2,000 joins: rate kept, read p99 |
|---|---|---|---|
| Rebuilds in a child process, and priority tokens | 23.4 | 86%, 360 ms | 77%, 1,383 ms and 27% refused |
| Kernel probes, a target of 4 ms, the shared bucket, a queue for reads; the crowds' own links uncapped | 23.4 | 88%, 74 ms | 84%, 463 ms |
| [One replica for a download](download-replica.md), measured batch durations, pipelined entries | 38.3 | 93%, 63 ms | 75%, 575 ms |
| A jitter filter, and registrations batched at followers | 28.7, distant leader | | 81, 81%; 349, 195 ms |
| Five times larger blocks | 29.1, distant leader | | 87, 83%; 82, 270 ms |
| The draw's polls batched, and 50 ms between batches | 38.2 | | 82, 88%; 289, 100 ms |
| `TCP_NOTSENT_LOWAT`, lost probes, unpaced bytes counted | 38.1 | | 86, 86%; 270, 104 ms |
| Yielding to the loop's CPU share, and a decaying rate | 37.9 | | 92, 93%; 134, 116 ms |

- **The target of 25 ms was half of the queue's depth.** The links ran at 98%, lost packets, and the p99 was one retransmission timeout.
  A turn also crosses those queues about a dozen times. A lower target needs a cleaner signal than an HTTP request, which includes two event
  loops. A TCP handshake is answered by one kernel and timed by the other, and needs no new port. `TCP_INFO` of an open connection was rejected
  without a trial, because it is smoothed over eight samples and includes delayed acknowledgments.
- **The kernel's round trip has jitter too.** In the surge, busy machines added 5 ms, and two replicas stayed at 35 and 51% of their links. In the fluid
  model with 6 ms of jitter, single samples give 29% of 1 Gbit/s, and the minimum of four gives 93%. The target also rises as the rate falls, so
  no constant error stops downloads.
- **A lower rate freed no CPU time.** Each of 256 downloads got a block every 0.1 s at any rate, so a leader that sent 186 Mbit/s still used 3.3
  cores. With a round of 0.5 s it sent 786 Mbit/s on 2.9. Blocks reserve offsets and not times, so that a new rate applies to those that already wait.
- **Socket buffers hid the link.** New connections accepted 1.6 Gbit/s and sent it later. Probes were lost, each counted as a delay of up to 1 s,
  and the rate fell to 10%. Limiting unsent bytes, repeating a probe after 0.1 s, and shortening the backoff of refused downloads together
  raised the surge from 52 to 76% of the links over its 60 s. The first of those runs had shorter turns.
- **A remembered rate caused an election.** The links were lowered from 1,000 to 200 Mbit/s between two crowds. An unused rate now halves in 7 s.
- **A late timer is a poor sign of a busy loop.** A leader at 67% of a core still filled its link, while an upload took twice as long.
  The loop's own CPU time replaced it. The price is that a leader under 2,000 joins fills only 30% of its link.
- **The bucket moved to shared memory.** Workers asked the main process for each block, 1,000 times a second. That process went from 0.41 to 0.32 cores
  on an average follower, together with the cheaper probes.

The final runs kept only 86 to 88% under joins. Their joins came 8 s after 600 downloads, so the leader began with a high
rate, and averaged 340 to 410 Mbit/s. That is the likely cause; it was not tested.

Tried without a visible gain, and removed: a GIL switch interval of 0.5 ms, and `SCHED_BATCH` for workers. Both were part of the seventh row.

## Who is not paced

Offering the ALPN protocol of turn traffic used to be enough. Only the leader knows who is called, and downloads go to followers.

| Option | Finding |
|---|---|
| The device signs each download, and the leader sends its calls to the followers | A new peer message, and a race between it and the first download |
| A token in the ClientHello | It would be readable on the path, and need a TLS context for each token. |
| The leader signs a token into the presence reply | Chosen. Any replica verifies it with the members' keys, and it survives an election. |

A called device can pass its token on. That gains four unpaced connections in each process, for at most two minutes after the call ends, if ledger time runs.

## Against the roofline

The roofline is the link, less the chain's 2 to 90 Mbit/s. [docs/scale.md](../docs/performance.md#crowds) has the runs. Once the search from 8 MB/s has
ended, after 4.6 s, downloads fill about 93% of 1 Gbit/s. In the surge, few downloaders are online during the first 10 s. Yielding the CPU and the slower search then
lowered its share of the links from 76% to 65 to 75%, because the new leader stays under 40% for 20 to 40 s.

## Open

- A link that loses most of its capacity during a crowd can still cause an election. That was not measured after the decay was added.
- A link that drops without queueing shows only through lost probes. That was not measured.
- A single replica has no peers. Its fallback, a third of the rate during an unpaced download, was not measured either.
- Behind a TCP proxy on the same machine, a probe measures only the path to that proxy.
- A replica that repairs its disk uses the internal port, and is not paced.
