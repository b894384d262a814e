# F1786, undo: it has no timeout, and a lost inverse cannot be abandoned (open)

**Found by** model-run readings of the design and of the journal. Both parts are now reproduced, on a ledger in memory and in the simulator of replicas.

**No timeout.** A pending undo blocks every submission. If no validator can complete it, the operator can cancel an undo of their own, but that of an overturned turn ends only with `network revert`, which discards all later turns.
A timeout that restores the parent [was rejected](../undo.md), because it turns an outage of the validators into a loss of training. One that lets turns continue on the overturned weights was not tried.
Ready members [no longer expire](F1808-faults-count-against-members.md) meanwhile.

**A lost inverse.** If no replica has the segment of an inverse, the ledger does not serve even after `--accept-data-loss`, and only a backup helps. The leader can void a submission whose segment is lost,
but an inverse is a version as soon as its entry commits. Nothing was tried. By reading, a metric is the same, which was not run.

**Tests.** The last ones of `tests/ledger/test_interrupted_turns.py` and `tests/replica/test_stopped_ledger.py`, both expected to fail.
