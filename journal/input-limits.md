# Limits on the public port

## Problem

One event loop serves consensus and the public port, and asyncio handles every ready socket in each
iteration. An election starts after 0.7 s without a heartbeat. Before this work, `benchmarks/overload.py`
(15 s floods, one run each, on a shared and busy machine) gave:

| Flood | Elections | Peak RSS, MiB |
|---|---|---|
| 2,000 connections with forged signatures | 1 | 503 |
| 2,000 connections with pipelined reads | 1 | 655 |
| 4,000 connections with long polls | 0 | 875 |
| 16,000 silent sockets | 1 | 4,871 |

One account also wrote 1,624 join and leave entries in 15 s, for free. Current figures are in
docs/limits.md.

The hard requirement is that the flood may come from the holder's own address, as may 20,000 honest
clients. Nothing can be refused for its address alone.

## Options

| Option | Result |
|---|---|
| Refuse an address before checking signatures, once it has failed too often | Not built. It locks out the whole NAT, and saves only the signature check: TLS and HTTP are paid by then. |
| Limit requests in a middleware | Not built. Handshakes, decryption and parsing happen before any middleware. |
| Queue the socket reads themselves, with addresses in turn | Chosen. It covers all of these with one queue. It raised the CPU time of a read on one connection from 0.23 to 0.33 ms. With 64 connections, reads fell from 7,600 a second to 6,200 and 5,100 in two runs, on a machine whose load varied. |
| Refuse connections when the table is full | Not built. Idle sockets would lock everyone out. Eviction gives a newcomer the time that the flood needs to cycle the whole table. |
| A second process for TLS | Not built. It would isolate consensus fully, at the cost of another hop and process. |

Rates and concurrency use two small keyed counters in `replica/serving/quotas.py`.

## What the libraries really do

- asyncio allocates a 256 KiB read buffer for each TLS connection at `accept`, which explains the
  4.8 GiB. With 16 KiB, a connection takes about 70 KiB. There is no option for it, and no callback
  before the handshake ends, so `Connection` extends `SSLProtocol`. That class is not documented; the
  tests in `tests/replica/serving/test_connections.py` will show it if a Python release changes it.
- asyncio's `backlog` is also the number of sockets accepted in one iteration.
- aiohttp allows 128 headers of 8 KiB, keeps idle connections for an hour, logs a traceback for each
  HTTP syntax error, and answers `Expect` before the middleware.
- `FileResponse` has no write timeout, and answers a bad range without a body. `http_range` reads
  `bytes=-0` as the whole file.

## Wrong guesses

- **"A small read bounds the work."** A body of one-byte chunks is so slow to parse that 500 such
  connections kept other clients on that address waiting for over 4 s, even after the flood had ended.
  Bodies now need `Content-Length`.
- **"16 KiB reads suit everyone."** One read per loop iteration made the holder's 4 MiB upload take
  5.4 s during valid registrations. With 128 KiB for priority connections it took 1.8 s.
- **"Only input needs the queue."** Encrypting unread ledger pages into the kernel's buffers made that
  upload take 5.7 s. With download blocks in the queue it took 0.7 and 3.0 s.
- **"Connections are limited by file descriptors."** With room for 19,000, silent sockets still caused
  an election. At 15,000 connections a full garbage collection took up to 0.56 s. Closing them all stalled
  the loop for 1.4 s before the cleanup was queued; resetting them all still takes 0.75 s, since asyncio
  handles a reset itself. The limit is therefore 8,192. Most waiting contributors poll less often than
  every 15 s, and so hold no connection.

## Writes that cost nothing

- Signed requests are public once applied. If replays counted against the signer's rate, anyone could
  exhaust it, so only a request that can enter the log is charged. Replays never give priority either.
- A payload can be padded with whitespace up to the body limit, so the charge is by size.
- A fixed rate would stall a small network with short turns, where one account joins every second.
  Each turn therefore starts a new bucket.
- A batch is checked against the state before it. One voucher sent by 128 keys would have put 127
  refusals into the log, so one redemption per voucher is in flight.

## Forwarding

A holder who reached only followers lost her lease and paid the expiry fee. Always forwarding would
hide the leader from clients and send every upload twice, so the client asks for it and names the
replica that it cannot reach. A follower with another leader just redirects, and one that waits for a
paused leader gives up as soon as another is elected.

The client cannot tell a silent leader from a held presence poll, so a poll that is held for over
1.3 s is sent again through a follower. That is harmless, and ends when the leader answers. Probing
the leader would be more exact, but would add a handshake (6 ms of CPU here) from every client to a leader
that is already slow.

## Fuzzing

`MIRELAY_FUZZ_SCALE=40 MIRELAY_FUZZ_SEED=1 pytest tests/fuzz` runs 708,000 iterations, and scale 100 of
`test_mutated_requests_get_no_server_error` sends 20,000 mutated requests to a replica. Findings:

| Input | Fault |
|---|---|
| A voucher with `{"type":[[[[...` | `RecursionError`. msgspec skips the value of a tag recursively. Only the long run found it. |
| A path `~name` with an unknown user in a configuration | `RuntimeError` |
| A replica `index` beyond `replicas` | Accepted by the loader |

Ports above 65,535, null characters in paths and deeply nested TOML were fixed with them. Requests,
ledger exports, consensus messages, the log, snapshots and key files had no finding.
