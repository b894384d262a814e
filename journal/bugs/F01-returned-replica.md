# F01: a replica that moved and returned voted with its old disk

**Found by** an independent, model-run test of consensus and disks, with the reproduction
`stale_write_counter_trusts_old_disk`.

**Symptom.** Replica 0 was copied from machine A to machine B, and committed version 1 there with replica 1. Back on A, it
was ACTIVE at once, and elected a leader with the lagging replica 2. Version 1 was lost, and replica 1 exited at each start.

**Cause.** A's write counter still matched A's disk. The host had to clear it "if the replica has run elsewhere", which no
host can know. Both simulators gave a replica one counter, so neither could show it.

## Fix

The process on B had no counter, so it became ACTIVE through a committed `Rejoin`, which A's disk cannot contain.

1. A process that only its counter vouches for adds a `DiskClaim` to each reply: its commit index, and the nonces of its
   replica's processes that its disk knows beyond that index.
2. A candidate or leader scans its own log after that index. With a `Rejoin` of an unknown process there, the reply does not
   count as ACTIVE, and the next vote request tells the sender so.
3. A process that is told so, or receives that entry, becomes RECOVERING. Its counter is cleared before the next write,
   because a disk that has stored the entry passes step 2, although it lacks the later ones.

The requester's log is enough. The `Rejoin` was committed without its own replica, or unanimously, so another member of any
quorum has it, and votes only for a log that has it. With two returned replicas of five, this holds for the earlier
`Rejoin`. Leaders need the check too: a deposed one would otherwise have quorum contact, and could answer `history_diverged`.

An intact disk must not look old, or a crash would stop a bare majority. But a leader sends its first entry before it stores
it. So an ACTIVE leader writes nonce 0 there, and the disk's last writer counts as known.

## Rejected

- A counter that expires: a replica can move and return in less time, and a long restart would stop a bare majority.
- Peers that remember the newest nonce: nonces have no order.
- Step 3 alone: the harmful election precedes the first append.
- An index of all `Rejoin` entries: it needs a new stored field, or a read of the whole log at each start. The scan reads
  only entries that the peer has to apply anyway, at most four batches for each reply.

## Cost and limits

- Three messages have new trailing fields, which older releases ignore. The check works between upgraded replicas.
- A move that never completed can leave an uncommitted `Rejoin`, which demotes an intact disk. If a minority is also down,
  the ledger waits for it, or for `--trust-disk`, which skips the check.
- A process on B that started with `--trust-disk` is ACTIVE before its `Rejoin` commits. It still requests one, which
  protects every peer that stores it. No fix exists for a peer that was down for B's whole life: for that peer and A, the
  run is identical to one without a move.

## Tests

`tests/consensus/test_disk_claims.py` and `tests/end_to_end/test_moved_replica.py` fail without the check. Before the fix,
the schedule `moved_replica` failed in 76 of 120 seeds of the consensus simulator (57 lost entries, 19 second leaders), and in
35 of 96 seeds of the replica simulator. [Results after it](../fault-schedules.md).

## The copied counter

With a copy of the counter, the moved replica was ACTIVE at once, so no `Rejoin` recorded the move, and the simulator lost a committed entry after its return.

**Fix.** The counter also names the kernel's boot id, and the device and inode of its directory. Another value makes no disk current, so the copy recovers like any moved replica. A copy that contradicts the disk still shows lost writes.
The boot id alone would miss a move between two directories or containers of one host. The value is a further field of the write id, which 0.4.0 ignores, and not another file, which a copy could omit. A single replica's counter must survive a reboot, and has none.

**Cost.** One `stat` for each write. A counter that was configured on a disk no longer vouches for it after a reboot. A counter of 0.4.0 is trusted until the first write of this release. The case of `--trust-disk` ended with that option.

**Tests.** `tests/end_to_end/test_moved_replica.py` with a copied counter, and the last ones of `tests/consensus/test_write_counter.py`. The simulator's expected failure, which models a host that trusts the copy, now asserts that loss.
