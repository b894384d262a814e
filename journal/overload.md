# Overload, and priority for turn traffic

The fixed download rates, the single process and `benchmarks.crowd` have since been replaced: see
[bulk-pacing.md](bulk-pacing.md) and [serving-workers.md](serving-workers.md).

## Problem

With 2,000 clients polling 400 times a second, a burst of 200 connections left the network saturated
for good (journal/handoff-roofline.md). A late reply started probes on new connections, and a timeout
discarded the old ones. Up to "On separate machines", figures come from a 32-core machine that other programs kept at a
load average of 22 to 54, so generator and replicas both lacked CPU time. Most are single runs.

## The way to the design

`python -m benchmarks.crowd --online-count 4000 --download-count 400 --seconds 24` (30 in the last two
rows). Each row adds to the one before, and the benchmark's own holder was corrected along the way.

| Change | Rate kept | Reconnected | What the run showed |
|---|---|---|---|
| Waiting clients back off; equal queues; late reads and polls are shed | 27% | 289 | A handshake causes five queue items, so every admitted request was late and shed. |
| One handshake for each batch of requests | 24% | 1,175 | A replica spent 40% of its time on handshakes. Called devices lost their calls at the election. |
| Own queues for turn traffic and the draw; calls survive an election; 8 accepts an iteration | 43% | 344 | Probably sockets aged in the kernel's queue until their clients had given up. |
| Admission before TLS | 66% | 1,012 | Nobody got in after 13 s: refused polls came back and filled the queue. |
| Late polls get a longer interval instead of a refusal | 65% | 1,944 | Recovery continues to the end. |
| P-256 instead of the system's default group | 76% | 3,081 | |

The final code with one part disabled, at 30 s. The front of the queue is now online from the start,
which adds 300 polls a second, so these rows do not compare with the table above.

| Variant | Load average | Rate kept | Reconnected | Attempts of the crowd |
|---|---|---|---|---|
| Complete | 53 | 69% | 1,145 | 22,330 |
| Every client hedges and retries like a holder | 48 | 62% | 1,278 | 101,963 |
| ALPN claims are ignored | 45 | 71% | 1,786 | 24,155 |
| No socket is shed | 41 | 82% | 1,214 | 31,494 |
| Complete, again | 33 | 85% | 2,094 | 25,833 |

Only the retry policy's gain, 4.6 times fewer attempts, exceeds the noise. The rate follows the
machine's load more than the variant. Without shedding, nobody reconnected after 20 s. Classes and
admission are verified by tests, but their separate gains at this size are not established. The pacing
of bystanders' downloads protects a link, which loopback cannot show.

## Parts that were measured alone

| Part | Before | After |
|---|---|---|
| A replica's CPU time for a handshake, in memory | 2.3 to 3.6 ms with P-384, this machine's default | 0.37 ms with P-256 |
| Slowest poll with 20,000 online, which sorted all tickets once a second | 20 and 30 ms | 0.1 ms |
| One draw with 20,000 online | 10 and 26 ms | 1.2 and 1.8 ms, as with 2,000 |
| Commit after a paused / killed leader, medians of 10 faults | 0.93 / 1.14 s | 0.93 / 1.15 s |

X25519 costs 0.3 ms, but Python cannot select it with every OpenSSL. Naming a group also turns off
hybrid post-quantum key exchange where OpenSSL offers it.

## Decisions

- **Classes are claimed in the ClientHello.** After an election the holder needs a new connection, and
  a follower never learns who is called. A signature comes too late, since the handshake is the cost. A
  false claim gains only what everyone had before.
- **A poll is never refused.** The refusal costs as much as the answer, and invites a retry.
- **Connections are closed, not resumed.** asyncio clients cannot resume a session, and thousands of
  idle connections made full garbage collections last 0.4 to 0.6 s, close to the election timeout.
- **A held poll is no silence.** Its hedge delay starts when the hold ends. A validator that waits for
  a job therefore notices a paused leader after 2.5 s instead of 0.5 s. Uploads, submissions and
  verdicts are never held.
- **A new leader estimates the front** from the tickets of the last 16 turns, and draws only there
  until the front has polled. With 20,000 clients, all 50 holders of three runs had tickets below 300.
  When the front restarted too and so lost its class, holders had tickets up to 3,469, and
  two of five runs with 4,000 clients each had one holder above 2,000.

## Reads

At a load average of 28 and without training, the p99 at 2,000 reads a second was 41 ms. Replicas and
readers each used at most half a core, and no reader's event loop stalled. So the earlier 324 ms were
probably waits for a core. The only long stalls were the replicas' full garbage collections, 0.1 to
0.2 s during registration, of which 40 ms scanned imported modules; those are now frozen. uvloop and a
response cache were not tried: a read costs a replica about 1 ms, mostly in TLS and HTTP.

Runs of `queue.toml` on that machine agreed: the p99 rises with the machine's load. In the worst,
replicas shed 6% of the recorded reads, and each reader's backoff then delayed all its later reads.
That run may also have suffered from clients that avoided a replica for ever because it was busy
during their first reads. Far replicas are now measured again.

## Wrong guesses

- **"Fewer accepts per iteration protect the event loop."** They moved the queue into the kernel,
  where it has neither priorities nor a deadline.
- **"The draw can share the holder's class."** A new leader knows few clients, so it tells many that
  they are near the front. The holder's first upload chunk then took 4.6 s.
- **"Verifying ledger pages is free."** With one query for each entry, a flood of unread pages
  coincided with an election. Pages now take one query and wait in the download queue.
- aiohttp raises a bare `RuntimeError` when a connection is lost during a paused download, which ended
  the client instead of causing a retry.

## On separate machines

On the shared machine, about 1,000 of 20,000 restarted clients were back in a minute, with generators
that were saturated too. So `surge.toml` ran on twelve machines (docs/scale.md), with 40 generator
processes of 500 clients each. Each of the first three rows is one run.

| Code | Accounts | Rate kept | Back in 60 s | Median, s | Downloaded, GB | Complete downloads |
|---|---|---|---|---|---|---|
| As above | 400,000 | 98% | 8,041 | 28 | 9.3 | 548 |
| As above | 20,000 | 87% | 7,793 | 29 | 9.7 | 618 |
| Followers batch polls | 20,000 | 95% | 18,365 | 19 | 15.0 | 379 |
| Also linear backoff, cheaper and slower downloads | 400,000 | 93, 96, 98% | 20,000, by 37 to 45 s | 11 to 13 | 19 to 20 | 292, 407, 1,629 |

Medians are of the clients that came back. The chain's rate met its target in every run, and
probably varies with the cheaters' turns more than with the code.
None of the six runs had an extra election. The three of
one earlier run probably came from the overloaded host or the harness's proxies; that is not established.

- **The leader's core was the limit.** A poll costs it 2.9 ms on a new connection and 0.47 ms on an open
  one, so it can admit 340 clients a second, and 20,000 need a minute before any retry. Four in five had
  already paid for a handshake at a follower, only to be redirected. A follower now verifies the poll and
  sends it on in a batch. Forwarding each poll by itself was rejected without a trial: it still costs the
  leader 0.47 ms, and needs a connection for each poll in flight. Five cores have a roofline of 12 s.
- **Downloads were next.** A block went through a thread, at 5.5 ms of CPU time per MB. Reading cached
  blocks with `RWF_NOWAIT` leaves 2.1 ms, of which the largest part is TLS. While a replica sheds sockets,
  it also limits bystanders to 20 MB/s; less would let 256 downloads reach their silence timeout.
- **Doubled backoff leaves replicas idle between waves.** In a queueing model with 20,000 clients and 800
  admissions a second (ideal: 25 s), the last client returns after 55 s with doubling, 77 s with full
  jitter, and 38 s with steps of 4 s, for 2.7 shed sockets per client instead of 2.1. The separate gains
  of the backoff and of the pacing were not measured on machines.
- **A reset is not always a crowd.** A proxy in front of a dead replica resets sockets too, and a
  contributor waited 21 s beside a serving majority. The long backoff now needs resets from two replicas.

The cost: more clients now start a download, and they share the replicas, so in two of three runs fewer
finished within the minute than before. With 2,000 reads a second, the p99 was 14 to 20 ms, which confirms
that the earlier figures were waits for a core.

The repeat at f95fb6e, on other machines, kept the same share of its rate. It needed 48 to 54 s to readmit everyone, and
downloaded 16 to 18 GB. The replicas' cores are the limit, and machines differ by a factor of 2, so this does not show a regression.

## Limits for one key

`overloaded` tells a client to stop hedging and to stay with its replica. Limits for one account or address used
that code too, although a client's own retries can reach them on an idle replica
([promise-check.md](promise-check.md), finding 17). The first fix gave one limit an option for another code.
Now the option is gone: a key's limit always answers `rate_limited`, and only a total answers `overloaded`.
The cost is that clients behind a saturated NAT address, unless they are contributors, retry every 0.2 s for the
first 2 s before they back off.

## Held polls

Each upload chunk wakes every held poll up to twice, and each then builds and hashes its reply to see whether it changed.
That takes 12 microseconds for a holder, and 27 for a called account with a stream of 7 segments. Only these
two kinds are held: 5 by default, and about 14 at most. A 20 Mbit/s uplink sends 2.4 chunks of 1 MiB a second, so this is under
0.2% of a core for each uploading turn, and the waiters share the delay of under 0.4 ms. It was left as it is: a version counter would have to
follow every input of the reply, and a missed one would delay a handoff by the 2 s of the hold.

## Open

- Bystanders' downloads share a replica equally, and a refused range loses its position. Finishing the
  oldest download first would complete more of them.
- The surge with real tickets, `benchmarks.crowd`, has not run on separate machines. On one saturated
  machine with 8 cores it keeps 61, 64 and 63% of its rate, with 11,000 to 13,800 clients back. Without
  batches it keeps 69, 63 and 67%, with 1,200 to 3,500 back. Whether cores alone explain the miss, or the
  leader's ranking and the front's frequent polls do too, is not established.
