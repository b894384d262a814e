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

## A repeated backup

At 100,000 versions, a backup without a new entry took 156 CPU s: it copied the log, decided every entry again to learn which blobs it needs, and hashed every file.

| Option | Verdict |
|---|---|
| Read the replica's state snapshot | No. Its files change during a compaction, and a stopped or upgraded replica may have none. |
| Store only the list of needed blobs | No. Which blobs an entry releases depends on the ledger's state. |
| **The backup keeps a state snapshot of its own** | Chosen. It has the replica's format, so a restored replica starts from it. |

A log's checksums are chained, so one comparison proves that the replica's log extends the backup's. The new rows are staged, verified, and appended in one transaction after the blobs. In every other case, the whole log is copied and compared as before.
The state is only a cache: if it is damaged, from another release, or ahead of the log after an interruption, the log is replayed. A crash during the append leaves a journal, which the next run rolls back, so that one needs write access.

Hashing everything in each run repaired decay, but is linear. A run now compares all sizes, and hashes a random 128 MB of the log and of the blobs. Comparing sizes and permissions is still linear in the backup's files.

My first version decided the entries again, and had not finished after 325 CPU s. The pay rule was 70% of that. `create` and `restore` now apply the stored events, and `verify` still decides them.

`ledger verify --resume` uses the same store. Skipping the old lines would break the promise that any altered entry fails, so it compares them with one stored hash.

`python -m benchmarks.aged_network DIRECTORY 100000` wrote the ledger: 500,117 entries, 656 MB, and 1,059 unarchived blobs. The cores were shared. The column of 0.5.0 is from another ledger of that length, without an archive.

| CPU s | 0.5.0 | Now |
|---|---|---|
| First backup | 255 | 68 |
| Repeated, without a new entry, three runs | 156 | 2.0, 2.2, 2.0 |
| The same with `--check-all` | | 3.7 |
| Beside running replicas, with 1,000 new entries | | 1.6 |
| Restore | | 15 |
| From then until three replicas serve, wall-clock s | | 4 |
| `ledger verify --resume`, first, which peaked at 1.3 GB | 213, without the option | 521 |
| `ledger verify --resume`, with 1,000 new entries | | 3.6 |

The first verification is slower than in 0.5.0. I did not run it without the option on this ledger, but in the backup's replay, the new pay rule alone took about 3 ms for each version.
The 1,000 new entries were the operator's, which are cheaper than a turn's. `ledger export` still downloads everything, in 22 CPU s.
