# Client failover

## Problem

Commits must resume within 3 s of losing the leader. A killed leader refuses connections, which is
easy. A paused or partitioned one is silent, and silence is also what a healthy request looks like:
a replica may hold a poll for 2 s, and a chunk on a home uplink takes seconds. A timeout has to exceed
2 s plus the link's delay, so a timeout alone cannot meet the target.

## Options

Leader faults were measured with `python -m benchmarks.failover`: five real replicas on loopback, one
client, time from the signal to the next receipt. The machine was a shared 32-core AMD EPYC at a load
average of about 20. The first row is the same client with `HEDGE_DELAY_S` set to an hour. Each cell
has two runs, as median / maximum.

| Client | Paused leader | Killed leader |
|---|---|---|
| Silence timeout of 4 s only, 10 faults per run | 4.07 / 4.11 s, 4.07 / 4.09 s | 0.98 / 1.11 s, 1.14 / 1.31 s |
| Probes after 0.5 s of silence, 20 faults per run | 0.94 / 1.14 s, 0.92 / 1.13 s | 1.11 / 1.52 s, 1.11 / 1.29 s |

The slow link was a loopback proxy of 1 Mbit/s each way with a 600 ms round trip, in front of three
mock replicas, one run each. It does not delay TCP handshakes and has no TLS. Transferring 2 MB needs
16 s.

| Client | Small write | Download | Upload |
|---|---|---|---|
| Fixed silence timeout of 0.5 s | never completes | never completes | 28.0 s |
| Hedges and probes, first version | 0.6 s | 32.1 s, 3.98 MB | 25.2 s |
| The same, cancelling the slower copy of a body | 0.6 s | 16.6 s, 2.00 MB | 25.2 s |

Sending each write to all replicas was not built: it multiplies a 1 MiB upload chunk by five on the
scarcest link.

## Decision

Silence starts a second attempt and leaves the first one running.

- A read is repeated on another replica. The first usable answer wins, and reads avoid the overtaken
  replica for 5 s.
- A write starts probes: `GET /v1/replica` to another replica every 0.2 s. The write is repeated only
  when a probe names another leader. A follower with an outdated opinion costs one refused request,
  so the client needs no knowledge of terms.
- The silence timeout remains for connections that died with an address change. It doubles with each
  expiry in a call.
- The backoff cap is a tenth of the time spent so far, between 0.2 and 1 s. An election is noticed
  quickly, and a long outage is polled slowly.

With probes, the delay is that of the election. They cost 59 requests and 17 kB of responses during
the 25 s upload.

## Wrong guesses and limits

- **"A duplicate read is harmless."** It is for small bodies. With a round trip above the hedge delay,
  every download chunk was fetched twice and the link's capacity halved. Now the attempt that has
  received the most bytes cancels the others. That maximum only grows, so two attempts cannot cancel
  each other for ever.
- **Discarding every response below the client's index** would starve downloads, because a heartbeat
  advances the index while a chunk is in flight. Responses that cannot become outdated (bytes of a
  blob, ledger pages, receipts) are compared with the index at the start of their attempt. All others
  are compared with the index at their arrival.
- **A presence poll cannot be retried with the same bytes.** Its sequence number would be stale, so
  each attempt is signed anew.
- Uploads send one chunk per round trip, which costs 9 of the 25 s above. Chunks are sized to take
  about a second, so that heartbeats do not queue behind them.
- Only a whole blob has a hash, so wrong bytes are detected at the end of a download. A download
  stays with one replica while that responds, and restarts at the next one after a mismatch.
