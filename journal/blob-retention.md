# Deleting blobs

## Problem

Every submitted blob was kept, because the log names it, and a follower appends an entry only once it has
the entry's blobs ([blobs-and-commits.md](blobs-and-commits.md)). Deleting a rejected turn's segments is
easy. The difficulty is the empty replica, which meets the submission long before the settlement, and
would wait for ever for a file that nobody has.

## Options

Compared by reasoning. The simulator tests the one that was chosen.

| Option | Fault |
|---|---|
| Skip the blobs of entries below the leader's commit index, and fetch what is needed afterwards | The follower acknowledges new entries, and votes, without the weights of saved versions. |
| Look ahead in the same append request for the settlement | A batch can end between the two, and a restart forgets the request. |
| Transfer a state snapshot | A second recovery protocol, and the log is the ledger, so it has to be copied anyway. |
| A ledger entry that lists deleted hashes | It arrives after the submission too. |
| **The answer to a failed fetch carries a release index** | Chosen. No new message or stored state. |

"I lack this blob, and committed entries have released every name of it through index N" stays true for
ever. A follower that hears it appends entries through N without the blob. It cannot lead with that gap,
since any leader has the committed release. The statement never permits a deletion, and expires when the
follower's own ledger reaches N, so a wrong one ends in an ordinary repair. Archiving uses the same path.
After a disaster recovery it can be false, so [a leader change limits it](bugs/F643-foreign-release.md).

## What a simpler version gets wrong

Each is a mutant in the deterministic simulator.

| Mutant | Why it matters | Detected |
|---|---|---|
| `release_every_name` | Anyone can submit the bytes of an accepted segment and be rejected. A set of hashes would then delete a saved version, so a name is an index and a hash. | 1 of 48 seeds |
| `release_before_durable_commit` | A single replica that restarts before the commit index is on disk misses the blob, and a replica with a missing blob does not lead. | 0 of 48 at first |
| `report_lost_blobs_as_released` | An absent file is no evidence of a release. | 10 of 48 |
| `ignore_peer_releases` | The empty replica never catches up. | 19 of 48 |
| `keep_released_blobs` | Nothing is deleted. | 29 of 48 |
| `archive_open_turns` | An audit or an overturn would depend on the archive. | 17 of 48 |

I expected the progress check to catch the second one. It did not: the release must be the very last
entry before the restart. The checker now compares each deletion with the commit index on that disk, and
detects it at seed 24. The cost of the rule is that the last release of an idle ledger waits for another
entry, which is why `mirror archive` repeats its last request.

The simulator gained cheaters who submit a segment twice, an operator who archives at random, and one
more fault after all deletions. Seeds 1,000 to 4,999 passed, with 47,696 deletions, 3,733 archive entries
and 7,522 blobs that a lagging replica skipped. Its blobs have no content, so checkpoints and the reading
of an archive are tested only on real replicas, in `tests/end_to_end/test_archive.py`.

## Backups

The blobs that a log needs no longer follow from a scan, so a backup replays the log with the replica's
own `BlobRetention`. A replica needs 65 s to replay 50,000 versions, and each backup command now does
similar work. A replica may also delete a blob between the copy of the log and that of the blob. The backup
then starts again, and gives up only when the same file fails twice.

## Entries that await their write

The simulator found a follower that deleted a blob which its log named. A rejected turn had released the blob, and a later turn
submitted the same bytes. The follower appended that entry in memory, but the inventory learns of an entry only when its write
starts, and a slow disk delayed that beyond two passes of the collector. The collector now also keeps the blobs of all entries that
are not yet durable.
