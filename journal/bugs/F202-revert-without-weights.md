# F202: a revert to a damaged archived version disabled backups

**Found by** an independent, model-run test of the operator's tools (the reproduction `revert_without_archive_disables_backups`), and one of
the core (`revert_into_unavailable_archive`).

**How it showed.** A revert committed a head whose weights existed nowhere. A second revert restarted the chain, but all replicas
stayed `repairing`, and `backup create` and `network replace` failed for good.

**Cause.** The command committed without a check. Replicas and backups required the checkpoint of every revert to an archived
version, even after it was undone.

**Fix.** `network revert` first lets a replica rebuild an archived target. The archive can still fail a moment later, so a
checkpoint that the head does not descend from is optional: a replica warns if no peer or archive has it, and so does a backup.
`mirror archive` had the same mistake, and lists that checkpoint among the lost files for `--accept-data-loss`.

**Rejected.** A ledger rule cannot depend on the archive. The checkpoint of the first unarchived turn stays required when it is
undone, because the replicas did have it.

**Cost.** A revert to an archived version waits for one rebuild.

**Tests.** The first two of `tests/end_to_end/test_archive_dependencies.py`. The reproduction then showed
[F308](F308-lost-undone-version.md).

**An independent, model-run attempt to break the fix** found two faults of the optional checkpoint. It was optional although saved versions were built on it, so `backup verify`
passed without it; now only a childless revert is optional. And a dead peer, which could not deny having it, kept the others `repairing`; now any failed download is ignored for it.

The revert's check leaves the restored weights in the snapshot cache. `test_replica_without_a_base_checkpoint_is_not_current` then failed
now and then, because the replica repaired its damaged checkpoint from that cache. The test now deletes the snapshot. A first correction also
waited for the archive's deletions before the revert. A second reader objected that this removed an overlap, and it passed 12 of 12 runs without.
