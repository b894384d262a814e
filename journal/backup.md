# Backups, and the only copy

## Problem

Replication does not survive the loss of most disks or an operator's mistake, and a network with one
replica has no second copy at all. Copying a live data directory is not consistent: SQLite's two files
change during the copy, and a log that is copied last names blobs that were not copied.

## Design

| Option | Verdict |
|---|---|
| Download through the API | No. It lacks terms and the blobs of rejected turns, so it cannot restore a log. |
| One archive per run | No. Blobs are immutable and kept for ever, so each run would repeat nearly everything. |
| **A directory: one log snapshot and a blob store** | Chosen |

The log is read in one SQLite transaction. A blob is durable before a log names it, so copying the blobs
afterwards finds all of them, unless one is under repair, which fails the run. The new log replaces the
old one by a rename, last. The backup never opens the live blob store, whose constructor deletes
temporary files. Every run rehashes the backup's blobs, which costs a full read and repairs decay.

A scheduled backup of a replica that was just erased would have replaced the last good log by an empty
one. So the new log must contain the old one's last committed entry, and be at least as recent. Comparing
term and index alone is not enough, since a salvaged log soon has a higher term.

A restore removes the log's write ids and the write counter, so the replica is RECOVERING. Disaster
recovery then needs no new rule: all replicas form a unanimous quorum, and the newest log wins.

A restored ledger issues turn ids again. A contributor's saved submission was keyed by turn id alone, so
it could have been submitted on another parent and forfeited. She now deletes it when she is called.

Clients store an index but no hash, so they notice a restore only until the ledger passes that index.
Storing a hash would detect it for good. That is not built.

## One replica

A single replica is its own unanimous quorum. It salvaged a damaged log and carried on, without the
entries after the damage. Refusing on `was_damaged` is not enough, because a supervisor's second start
finds a clean log. The damaged file, which is set aside before the salvaged one is installed, is therefore the
evidence, and only `--accept-data-loss` renames it.

That left a quieter loss. SQLite takes a flipped bit in its write-ahead log for a torn write, and drops all
later transactions without an error. The write counter reveals it, but it was in memory-backed storage,
and it was cleared on a mismatch. A single replica now keeps it in its data directory, and keeps it on a
refusal. The price is two more fsyncs for each log write, and that a rollback of the whole directory,
counter included, goes unnoticed.
