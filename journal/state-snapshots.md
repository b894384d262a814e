# State snapshots

## Problem

A replica verified its whole log at start, decoded it once more for the blobs that it names, and
applied it, which checks every voucher's signature again. Receipts, closed turns and all accounts
stayed in memory, where each full garbage collection scanned them: with 40,000 accounts, the leader's
collections took 0.1 to 0.2 s. docs/scale.md has today's figures, with a full replay beside them.

## Options

Only the last one was built. The costs of the others are estimates.

| Option | Verdict |
|---|---|
| Encode the whole state from time to time | Loading and writing stay linear in the receipts, and even a shallow copy of five maps with 400,000 keys stalls the event loop for tens of milliseconds. |
| The same in a forked child | No stall, but still linear. The child would inherit sockets, the directory lock and the state of other threads. |
| One SQLite row for each key | Constant time at start, but a checksum cannot reveal a missing row. A lost receipt would apply a request twice, and that replica would fork from the others. |
| **Pages under a checksummed root** | Chosen. The root holds the digest of every page, so absence is verified too, and only when a page is read. |

## Design

- **Paged collections.** `PagedMap` is a linear hash table with 64 items a page on average, so it grows
  by splitting one page. `PagedList` is append-only. The state machine stays pure: without a host,
  all pages are simply in memory. After each snapshot, a collection keeps at most 1,024 pages,
  or 4 if it grows with every turn (memory-growth.md).
- **The snapshot follows the fields.** `LedgerState` is a msgspec struct, which has no attributes
  besides its fields. A description of all nested types is under the root's checksum, so a snapshot of
  a release with other fields is refused, instead of being completed with defaults.
- **Incremental writes.** After 128 entries and commands, the event loop encodes the changed pages,
  and a thread writes them with the root in one transaction. A failed write is repeated later.
- **Bound to one log.** The root has the log's chained checksum at its index. Index and term would not
  do, since a restored cluster can reuse both. A snapshot is written only once the log's stored commit
  index covers it, so it is never ahead of its own disk. An old, empty or salvaged log does not match,
  and the snapshot is deleted. Whether the disk may vote is decided as before.
- **Damage found while running** stops the replica, deletes the snapshot and starts it again in the
  same process. The error must not be a `RequestError`, which the state machine would record as a
  refusal.

## What changed for the log

A start verifies only the entries after the snapshot. Older damage is found by the scrubber, like
damage that occurs while the replica runs: the replica stops and deletes its snapshot, and the next
start verifies and salvages the log. The scrubber's first pass begins at a random entry, so that
frequent restarts do not keep it from the end.

## What still grows

- The start lists the blob directory and loads the blobs' names. A replica must not vote without the
  blobs that its log names, and this is the check that knows.
- The root has 8 bytes for each page, which is about 50 kB for each map of 400,000 keys.
- An account's list of turn ids is rewritten with each of its turns.
- Pages of text keys are chosen by CRC-32, which keeps the state machine deterministic. Someone who grinds request
  ids can enlarge one page, at the rate that the limit on ledger writes allows.
- An empty disk still replays the whole log, since peers send entries and not snapshots.

## Large ledgers for benchmarks

The leader registers about 600 accounts a second, and one process applies several thousand. The
simulation therefore writes the registrations into one log before the replicas first start, applies
them once, and copies log and snapshot: 40,000 accounts take 14 s instead of about 100.

The generated snapshot can lag behind that log, so the first process replays the rest and keeps the memory of doing so.
`benchmarks.ledger_growth` used to sample that process, and reported 200 to 690 MB for 400,000 accounts. One such process had 442 MB,
and its successor 77. The benchmark now restarts the replica first. The run before that change, at f95fb6e on another machine, had
restarts of 1.5, 1.9, 2.5 and 2.9 s for the four sizes, and 1.5, 2.4, 3.4 and 4.2 s after a reboot.
