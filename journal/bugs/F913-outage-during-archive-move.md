# F913: a brief outage during a move omitted intact files

**Found by** a developer, from a lead of an independent, model-run test of the operator's tools.

**How it showed.** The old archive was down for 10 s during `mirror archive NEW --accept-data-loss`. The command reported 4 intact segments as lost, and recorded the new URL.

**Cause.** A file's first failure was final. The client also skipped the old archive for 300 s after one error.

**First fix.** Before it records anything, the command requests each lost file again, until a pass recovers none.
An independent, model-run test still lost 3 intact files with an archive that answered in 4 s and was down for 8 s: those passes had only the
mirrors' timeout of 3 s, and did not ask the replicas. The checkpoint of a revert to an archived version had no retry at all.

**Fix.** `ArchiveReader` asks the archive and every mirror with a timeout of 30 s, and resumes a download that makes progress. Each pass also asks the replicas.
If a request of a pass fails without a definite answer, the passes continue until one starts 60 s after the last recovered file.
On three replica processes, the second case lost 3 of 4 files before, and none now.

A third such test killed the replicas for 8 s while they had a file's only copy. It was omitted, because their failures did not extend the passes.
Now only `storage_unavailable` from every replica is a definite answer. That case loses no file.

**Limit.** A longer outage, or one in which the server answers 403, 404 or with other content, counts as the loss that the flag accepts. The old store keeps those files.

**Cost.** With a lost file and an unreachable archive, mirror or replica, the command takes at least 60 s longer.

**Tests.** In `end_to_end/test_archive_outages.py`: `test_briefly_unavailable_segment_is_not_lost`, `test_slow_archive_with_an_outage_loses_no_file`,
`test_replica_outage_loses_no_file` and `test_checkpoint_of_a_revert_is_requested_again`.

**Superseded.** Since [F855](F855-archive-has-the-only-copy.md), the command copies from a second store. This code and its tests were removed.

**Removed tests.** Commit b200fee3 ("Archive to two independent stores") removed `test_briefly_unavailable_segment_is_not_lost`,
`test_slow_archive_with_an_outage_loses_no_file`, `test_replica_outage_loses_no_file`, `test_checkpoint_of_a_revert_is_requested_again`.
