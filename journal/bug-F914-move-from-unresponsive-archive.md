# F914: a move from an unresponsive archive waited for every file

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The old archive accepted connections and never answered. `mirror archive NEW --accept-data-loss` processed 6 of 127 files in 300 s.

**Cause.** The command asks the replicas for each file, and each replica waits for its own timeouts on the old archive.

**Fix.** After a slow failure, each [retry pass](bug-F913-outage-during-archive-move.md) requests the remaining files from that server 64 at a time.
Once a replica has timed out on the archive too, the replicas get `Cache-Control: only-if-cached` for the unanswered files of that pass, and serve only their own copies.
On three replica processes, the move of 127 files took 283 s. If the old URL refused connections, it took 71 s.

**Rejected.** Skipping the remaining files after some timeouts. A cache in front of a dead origin answers for only some files, so every file needs its own request.
The expected failure demanded such skipping. Its replacement requires concurrent requests, and that replicas wait for only one file.

**Limit.** A replica of an earlier release ignores the header, and is as slow as before. If only the replicas can reach the archive, and it never answers them for one file,
the later files count as lost.

**Tests.** In `end_to_end/test_archive_outages.py`: `test_unresponsive_archive_costs_no_timeout_for_each_file`. The two tests after it require that no available file is omitted.
