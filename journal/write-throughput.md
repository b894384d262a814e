# Writes a second

## Problem

The leader managed 330 registrations a second. The target is 1,500, and **it is missed**: [docs/scale.md](../docs/scale.md#crowds-in-three-sites) has the runs.

## Rooflines

| Limit | Before | Now |
|---|---|---|
| One entry for each round trip of 70 ms, without any processing | 128 requests: 1,800 a second | 512: 7,300 a second |
| Voucher signatures of a registration on the leader | 2 checks, 4 times, at 157 µs: 800 a second | Once, in a worker |
| The same on a follower | 2 at 157 µs with OpenSSL: 3,200 a second | 2 at 70 µs with libsodium: 7,100 |
| The main process, for equal numbers of registrations and tickets | | 1.1 ms: 900 a second |

The last row binds. The leader's main process uses a whole core in the runs, and also answers about 390 polls a second.

## What each change gained

CPU time of the main thread for one write, with relayed requests injected into a single replica of 40,000 accounts.

| Variant | µs |
|---|---|
| libsodium, without the cache of checks or a worker's results | 1,651, 1,663 |
| With both | 1,076, 1,116, 1,161 |
| Also a garbage collection threshold of 5,000 | 971, 1,131, 1,172 |
| Also pages of 16 items instead of 64 | 1,103, 1,151 |

The last two were dropped. Smaller pages were a wrong guess: loading and encoding pages take a third of the profile, but most of a load is its
query, whatever its size. The gain of larger entries was not measured alone. An entry's size is bounded by a factor for each
request type, since the old factor of 6 for all types allowed only 170 registrations.

The ledger's rule is still OpenSSL's. libsodium accepts a subset of its signatures, so OpenSSL runs only after a refusal.

## Overload

With 4,500 writers and no shedding, most requests outlasted their clients' timeouts. Each timeout cost a new handshake, and only the
leader's own site got answers. A write that has waited 0.25 s behind a backlog is now refused, so its client keeps its connection and backs off. All
sites then get answers, at 305 a second. That is half the peak, and the leader's machine uses 3.5 of its 4 cores.

## What 1,500 would take

No single part is large. Of the leader's loop, encoding snapshots takes 14%, loading pages 7%, deciding and applying entries 20%, and handlers 25%. A ticket is decided
five times: for its quota, its queueing, its batch, its entry and its application. Deciding once on a speculative state, and saving changed
items instead of whole pages, would probably halve the cost. 40,000 accounts register in 55 to 80 s as it is.
