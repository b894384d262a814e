# Worker processes for the public port

## Problem

One event loop did TLS, HTTP, signatures, downloads and consensus. Five replicas with 4 cores each answered
4,500 reads a second, and three cores of each were idle.

## Options

`python -m benchmarks.serving.proxies`: one replica on 4 cores, `wrk` with 100 connections on 2 others, three
alternating runs on a shared 32-core machine with a load average of 20 to 25. The proxies got their best case: a
backend on a Unix socket without TLS, queues or limits, and for nginx a static file that never reaches the replica.

| Front | Reads of the head a second | Main process, µs a read | Downloads, GB/s | Main process then |
|---|---|---|---|---|
| None | 4,938, 4,977, 5,189 | 193 to 201 | 0.35, 0.38, 0.39 | 100% |
| 3 workers | 14,124, 12,026, 9,547 | 52 to 61 | 0.95, 0.65, 0.84 | 39 to 50% |
| nginx 1.22, 3 workers | 10,204, 10,874, 10,461 | 82 to 94 | 1.46, 1.40, 1.57 | 3% |
| HAProxy 2.6, 3 threads | 10,410, 11,206, 15,470 | 61 to 84 | 0.86, 0.92, 1.13 | 85 to 96% |

The three fronts read equally fast within the noise. Behind a proxy, the main process still parses and writes HTTP, and
is saturated; workers leave it a third. nginx wins on downloads, but every front exceeds 5 Gbit/s, and the link is the limit.

Workers won on what the table does not show:

- A proxy cannot check signatures, which are at least a third of a write's cost ([write-throughput.md](write-throughput.md)).
- Its static downloads would bypass the one rate that protects the link ([bulk-pacing.md](bulk-pacing.md)).
- A replica must be safe without one. So the queues and limits would stay, and be repeated in a second language.

That last point is also why little code went: the fixed-rate pacer, and aiohttp's cloned request in `read_body`. Admission,
fair queues and eviction now run unchanged in each process.

## Design

- **Workers have no ledger.** They relay each request, and the main process runs the same handlers and middleware as for
  its own connections. Monotonic reads, checkpoints and quotas therefore need no new argument. A paused main process
  answers nothing, so clients fail over as before.
- **Rejected without a trial: a ledger in each worker.** Every worker would apply every entry, which takes a follower
  half a core at 700 writes a second. It would also go on serving while the main process is paused.
- **A cache that cannot be stale.** It was left out at first, and the leader then missed the read target with a p99 of 218 to 287 ms.
  Its key is the whole request with its checkpoints, so no check is repeated in the worker. It is valid while the applied index, in shared
  memory, is unchanged, and the main process has answered within 0.1 s. At 3,000 reads a second it lowered a follower's main process
  from 0.67 to 0.49 cores, and the leader's p99 to 60 to 87 ms.
- **Sockets are handed over, not shared.** With `SO_REUSEPORT`, a stopped worker keeps a share of the port, and a second
  replica could bind it unnoticed. The main process accepts, reads the claimed class from the ClientHello, and keeps turn traffic.
- **Workers start at 32 connections.** Each costs an interpreter's start and memory, which hundreds of replicas in the test
  suite, or a network of three contributors, should not pay. `fork` would be cheaper, but the replica has threads.
- **Signature checks are cached, not trusted.** A worker runs the checks and sends the digests of those that passed. The main
  process runs the same code, and finds them in its cache. A check that a worker omits or fails is simply repeated.

## What failed

The first run on separate machines collapsed: 15,000 reads and 1,500 writes a second offered gave 5,600 and 90, with three
elections in 12 s. Another job used a third of each replica's cores then, so the separate gains below are not established.

- **Registrations probed.** A write that is silent for 0.5 s makes a library client ask every other replica who leads, each on a new
  connection. The handshakes slowed the writes further. `mirelay join` now retries like a waiting contributor. Deciding
  that from the request's type was tried first, and broke failover for library clients.
- **Shedding every late read.** In a worker, a refusal costs as much TLS and HTTP as an answer, so at three times that load 60% of most replicas' responses were
  refusals that freed nothing. Now one late read in 8 is refused, which is enough to make clients back off.
- **One queue for an address.** Reads at the leader waited behind the same address's writes, and none succeeded. The queue's key now includes the method.

## Against the roofline

On the test machines a read costs about 0.25 ms in a worker, 0.07 ms in the main process and 0.13 ms in their virtual network. Four
cores thus allow 8,900 a second, and five replicas 44,000. With 45,000 offered, they answer 34,900; the leader, which also has the polls, 4,500.

## The chain shares the leader's main process

[bulk-pacing.md](bulk-pacing.md#the-second-design) has the runs of these changes.

- **Batches were not bounded in time.** A queue's callback only starts a task, so its limit of 2 ms measured nothing. While 2,000 joined, a timer
  on the leader was 40 to 200 ms late. Two markers around the started tasks now time them, and size the next batch. Timers were then 10 to 60 ms late,
  with a cheaper ledger state in the same run.
- **A worker answered in plain text after its main process was killed.** The benchmark's raw reader failed on it in one surge. The likely cause is a
  handler that ran between the channel's closing and the exit, so the worker now exits in that callback.
- **Reads have their own queue.** With one key for each address and method, the readers of one address got an eleventh of the batches, and 27% were refused.
- **Followers batch the draw's polls too.** That moved half of the idle leader's work in workers to the followers: 0.59 to 0.29 cores.

## What the workers did not make unnecessary

I looked for code to delete. Four things went: closing connections after a redirect, the doubled totals for claimed turn traffic, the messages for
each block, and the timer that waited for a ClientHello, which `TCP_DEFER_ACCEPT` replaces. Admission, the fair queues and the TLS subclass stay.
The main process still serves everyone on macOS and on one core, and serves any client that claims to be turn traffic.
