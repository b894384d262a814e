# F1786, undo: it has no timeout, and a lost inverse cannot be abandoned (partly fixed)

**Found by** model-run readings of the design and of the journal. Both parts are now reproduced, on a ledger in memory and in the simulator of replicas.

**No exit.** A pending undo blocks every submission. If no validator could complete that of an overturned turn, only `network revert` ended it, which discards all later turns.
Under rules 5, `cancel-undo` now ends it too, and `network undo` requests it again once a validator can. A closed network still refuses, because its versions are final and it has no submissions to block.
Ready members [no longer expire](F1808-faults-count-against-members.md) meanwhile.

**No timeout,** which remains. One that restores the parent [was rejected](../undo.md), because it turns an outage of the validators into a loss of training. One that cancels would leave a proven backdoor in the export without anybody's decision.
If it only let submissions continue, an undo that takes longer than one interval would never win the head. The ledger cannot tell a failing undo from a slow one, so the operator decides.

**A lost inverse,** which remains. If no replica has the segment of an inverse, the ledger does not serve even after `--accept-data-loss`, and only a backup helps. An inverse is a version as soon as its entry commits, so this is the loss of a saved version on all replicas.

The attempt let replicas abandon that segment, as they do a submission's. In the simulator, one replica and three then served, a revert worked, and an erased replica recovered. It was not kept.
Until the revert, they counted no missing blob and served a head whose weights nobody has, against the first promise and [F1714](F1714-deleted-store-is-current.md). A replica also cannot know whether a backup or the archive has the segment, so it would give up versions that the printed remedy recovers.
A sound exit needs an entry in which the operator declares the version lost, which a ledger without a leader cannot commit. By reading, a metric is the same, which was not run.

**Tests.** The last ones of `tests/ledger/test_interrupted_turns.py` and `tests/replica/test_stopped_ledger.py`, both expected to fail. The one before the first has the new exit.
