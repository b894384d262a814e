# F201: a disk from before a restore corrupted the restored logs

**Found by** an independent, model-run test of the operator's tools (the reproduction `returning_disk_corrupts_restored_logs`).

**How it showed.** After a disaster recovery and a withdrawal, all machines rebooted, and one had its old disk again. It was
elected. With a flipped bit in its log, both healthy replicas stored its entries after their own, and never started again.

**Cause.** Raft assumes that an index and a term identify an entry. A restore reuses terms, so both histories had the same
pairs, and the lost one was longer. The hash link was checked only when an entry was applied.

**Fix.**

- A candidate without an ACTIVE majority, or under `--trust-disk`, takes the Unix time in milliseconds as its term, if that is
  higher. Skipping terms is always safe, and the restored history then wins every election.
- An `AppendRequest` carries the digest of the preceding entry. A follower compares it, and each entry that it already has.
  This covers a wrong clock, and histories that 6b06b76 forked. It does not decide which of those wins.
- A `DiskClaim` names the term of its committed entry. A lost disk whose machine had kept its write counter otherwise counted
  as ACTIVE, and elected a lagging replica. The test for this fix found that.
- A replica compares its genesis entry with its configuration before it handles a message.

[F203](F203-repeated-recovery.md) says what a replica does after a conflict.

**Rejected.** Raising the term in `backup restore` misses disk snapshots, and a lagging survivor beside empty disks. A fixed
jump gives two restores of one backup the same term. Checking `previous_hash` needs the hash of an unapplied entry, and a
`Rejoin` has none. Truncating the old disk would destroy the only copy of committed entries.

**Cost.** Terms of a cluster have 13 digits. A request grows by 18 bytes, which 6b06b76 ignores, and the leader reads and hashes
one entry for each batch. If the lost disk returns at a reboot of all machines, the ledger waits until it is moved aside.

**Tests.** `tests/consensus/test_restored_histories.py`, and
`tests/replica/test_unfit_replicas.py::test_log_of_another_network_is_refused_before_it_can_vote`. Both simulators give their
nodes a wall clock, with a different offset for each process in the deterministic one. From seed 2,010,000, the consensus
simulator passed 2,000 mixed seeds and 500 of each of its six schedules, and the deterministic one 1,200 and 300 of each of five.
