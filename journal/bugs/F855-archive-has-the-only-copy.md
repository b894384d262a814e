# F855: archived versions were lost with the archive

**Found by** a model-run review of the history: promise 1 had gained the words "until the operator archives them".

**Symptom.** After the daily `mirror archive` and the loss of its one store, a saved version's segment got `storage_unavailable`.
A segment comes from private data, and neither its hash nor later weights determine it.

**Fix.** The archive is two stores. The command reads each file back from both before it records anything, and every reader tries both URLs.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The record | One entry with both URLs. `second_url` is omitted if absent, so released entries keep their bytes. | One entry for each store: replicas would release at the minimum of two counts, and released entries would need a rule of their own. |
| The number of stores | Exactly two | Any number: each needs its own credentials, and a further copy can be a mirror. |
| Independence | Different file systems or bucket names, and a random object of one store must be absent at the other URL. | Comparing URLs misses aliases. Comparing endpoints misses two names of one server. The random object alone accepts two prefixes of one bucket. |
| The source of a repair | The other store, through its own interface | Its URL, where an outage can look like a missing file |
| Silent corruption | Each run hashes everything up to 10 GB, and else the versions whose number equals the day modulo 30. | Sizes alone never find it. Hashing everything reads 44 TB per store each day after a year at 120 GB a day. A stored cursor is one more file to lose. |
| The second bucket's credentials | `SECOND_AWS_*` replaces all `AWS_*`. | Overriding single settings would send the first provider's session token to the second. |
| A silent store | A replica asks the URL of its latest failure last. | A fixed order costs 10 s for each of up to 127 segments of one rebuild. |

**What it removed.** With one store, a move had to read the only copies over HTTP, and to guess whether a failure was an outage or a loss.
That took a reader with long timeouts, passes of retries and a list of slow files ([F913](F913-outage-during-archive-move.md),
[F942](F942-concurrent-probes-omit-intact-files.md)), and an outage above 60 s still counted as a loss (U19).
Now a move keeps one store. A file is lost only if both listings lack it, or both copies have other content, and any other failure of a store ends the command.
Mirrors and previous URLs get one attempt, with a client's timeouts. That also closes [F914](F914-move-from-unresponsive-archive.md).

**Limits.** Two partitions of one disk, or two buckets of one server, pass as independent. A skipped day delays its share of the hashes by 30 days.
If both stores are replaced at once with `--accept-data-loss`, files that the old URLs do not supply stay only in the old stores.

**Tests.** `end_to_end/test_lost_archive.py`, `test_archive_damage.py`, `test_archive_outages.py` and `operator/test_object_store.py`.

## One server or one disk

An independent, model-run test of connectors archived to two buckets of one MinIO server. The replica deleted its copies, and the loss of that server's disk lost the versions.
Two stores with one endpoint, and two partitions of one disk, are now refused. Two buckets of AWS itself still pass. An operator with two buckets of another provider
needs a second provider or a directory. Two endpoints of one machine, and two logical volumes of one disk, cannot be told apart. The tests are in `tests/operator/test_object_store.py`.
