# F08: emptied replicas voted without the base checkpoint

**Found by** an independent, model-run test of restores (the reproduction `emptied_replica_votes_without_base_checkpoint`).

**How it showed.** With a slow archive, three disks were emptied in turn, each after the previous replica had committed
in a majority. The archive was then lost, and no replica could rebuild any unarchived version.

**Cause.** No log entry names a base checkpoint, so recovery did not wait for it. The replica also asked the archive
before its peers, which prolonged the time without one.

**Fix.** The checkpoint manager defers the node's activation until it has verified or obtained every base checkpoint: from
local files, else from a peer, else from the archive. A peer answers from its stored files alone, also while it recovers
itself, so its status 404 is a denial and a cold start cannot deadlock.

If every peer denies having a copy and the archive fails, the replica becomes ACTIVE and reports `repairing`. Waiting
could not save the weights, and would stop withdrawals too. A silent peer is no denial.

| Rejected | Why |
|---|---|
| Lower the acknowledgment limit, as for a blob | After a revert to an archived version, all replicas lack the new base at once, so the ledger would depend on the archive. |
| Only ask peers first | It shortens the time without a copy, but 800 MB still take a while. |

**The same mistake elsewhere.** A base checkpoint that was damaged or deleted waited up to 600 s for the next scan. The
manager compares change times every second, and notices when a rebuild has rejected one. Damage that changes no
timestamp, and that nobody reads, still waits for the scan. One unobtainable checkpoint also kept all later ones from
being written.

**Cost.** On an archived network, recovery includes one verification or download of each base checkpoint. If the only
peer that may have it is down and the archive fails, the replica stays RECOVERING.

**Tests.** `end_to_end/test_base_checkpoints.py`, from `test_emptied_replica_recovers_only_with_the_base_checkpoint` on,
and `consensus/test_deferred_activation.py`.
