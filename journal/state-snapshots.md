# State snapshots

## Problem

A replica verified its whole log at start, decoded it once more for the blobs that it names, and
applied it, which checks every voucher's signature again. Receipts, closed turns and all accounts
stayed in memory, where each full garbage collection scanned them: with 40,000 accounts, the leader's
collections took 0.1 to 0.2 s. docs/scale.md has today's figures, with a full replay beside them.

## Options

| Option | Verdict |
|---|---|
| Encode the whole state from time to time | Not built. Loading and writing stay linear in the receipts, and even a shallow copy of five maps with 400,000 keys stalls the event loop for tens of milliseconds. |
| The same in a forked child | Not built. No stall, but still linear. The child would inherit sockets, the directory lock and the state of other threads. |
| One SQLite row for each key | A row's checksum cannot reveal a missing row. In a table of 300 rows, 110 of 300 single bit flips lost a key without an error. A lost receipt would apply a request twice. A write also took 39 µs of CPU time, against 4 in RocksDB. |
| A linear hash table with pages of 64 items in SQLite, under a root with every page's digest | The first design, last in d74ea77. It verified absence too, but a write loaded and encoded a page in each of six tables: a third of the leader's profile. Pages of 16 items gained nothing. |
| RocksDB with its write-ahead log | Of 600 flips, truncations and deletions of its files, **13 gave a wrong state**. RocksDB takes a damaged end of its manifest for an unfinished write, forgets those files, and replays the newer log over what remains. |
| **RocksDB without it** | Chosen. A shortened manifest then names an older state, or files that are gone. The consensus log already has every change. |

This change alone lowered a write's CPU time on the leader from about 1,290 µs to 760, and on a follower from 840 to 310
([write-throughput.md](write-throughput.md)). I expected to delete 300 lines. The four files went from 551 to 513: hashing, digests and the writer thread
left, while forks, typed decoding and the binding to the log stayed. The dependency has 11 MB, and only a replica imports it.

## Design

- **A table is its changes over a base.** The base is the snapshot, or for the leader's fork the committed table. Without one, all items
  are in memory, so the state machine stays pure. Keys are sorted, which turned the dashboard's scan for a short account id into a seek.
- **The snapshot follows the fields.** The root has a hash of all nested types, so a snapshot of a release with other fields is
  refused, instead of being completed with defaults.
- **Incremental writes.** After 128 entries and commands, the event loop puts the changed items and the root into one batch. That needs
  no I/O. RocksDB's own thread flushes at most every 2 s.
- **Bound to one log.** The root has the log's chained checksum at its index. Index and term would not
  do, since a restored cluster can reuse both. A snapshot is written only once the log's stored commit
  index covers it, so it is never ahead of its own disk. An old, empty or salvaged log does not match,
  and the snapshot is deleted.
- **Entries are served from the log.** The first design kept a second copy, which made the snapshot larger than the log.
- **Damage found while running** stops the replica, deletes the snapshot and starts it again in the
  same process. The error must not be a `RequestError`, which the state machine would record as a refusal.

Three mistakes on the way:

- An iterator in a traceback kept the database open, so the same process could not open it again. The test of flipped bits found that.
- With an LRU cache, two reads of a turn could give different objects, and two rules compare turns by identity. Eviction now happens between steps.
- Evicting only at writes let a scan of 50,000 versions stay in memory: 201 MB instead of 153.

## What a start verifies

A start verifies only the entries after the snapshot. Older damage is found by the scrubber or by a read, like
damage that occurs while the replica runs: the replica stops and deletes its snapshot, and the next
start verifies and salvages the log. The scrubber's first pass begins at a random entry, so that
frequent restarts do not keep it from the end.

A log that lost writes can mix pages of different ages ([promise-check.md](promise-check.md#a-repeat-that-did-not-pass)), so the whole log
is verified if the write counter contradicts it. That used to include a reboot, after which there is no counter, and so no evidence
of damage. Such a replica recovers before it votes in any case, and now checks the file's structure in a thread while it runs. The cost: a log that
was damaged during a reboot stops its replica once, shortly after the start, instead of being salvaged before it.

| Seconds | 500 versions | 50,000 | Ratio |
|---|---|---|---|
| After a reboot, before ([weight-checkpoints.md](weight-checkpoints.md)) | 1.11, 1.44 | 4.15 | 2.9 to 3.7 |
| After a reboot, `benchmarks.ledger_growth` at 85543fe | 0.86 | 2.14 | 2.5 |
| The same at d8e0da9 | 1.20 | 2.12 | 1.8 |
| Sizes alternating, median of 7, at those two commits | 1.00, 1.07 | 1.95, 2.06 | 1.95, 1.93 |
| The same without a reboot | 1.01, 1.09 | 1.88, 1.90 | 1.86, 1.74 |

The machine was shared, and the benchmark measures the sizes minutes apart, so the alternating rows are the reliable ones. The
factor of two is met without margin.

## What still grows

- The start lists the blob directory and loads the blobs' names, because a replica must not vote without the
  blobs that its log names. For 50,000, that takes 0.35 s of `stat`, 0.2 s of decoding and 0.15 s for the inventory.
- An account's list of turn ids is rewritten with each of its turns.
- Closing the network deletes every ticket in one step.
- An empty disk still replays the whole log, since peers send entries and not snapshots.

## Large ledgers for benchmarks

The leader registered about 600 accounts a second, and one process applies several thousand. The
simulation therefore writes the registrations into one log before the replicas first start, applies
them once, and copies log and snapshot: 40,000 accounts take 14 s instead of about 100.

The generated snapshot can lag behind that log, so the first process replays the rest and keeps the memory of doing so.
`benchmarks.ledger_growth` used to sample that process, and reported 200 to 690 MB for 400,000 accounts. One such process had 442 MB,
and its successor 77. The benchmark now restarts the replica first. The run before that change, at f95fb6e on another machine, had
restarts of 1.5, 1.9, 2.5 and 2.9 s for the four sizes, and 1.5, 2.4, 3.4 and 4.2 s after a reboot.
