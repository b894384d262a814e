# F970: `accept-restore` failed while a replica at an unknown address led

**Found by** an independent, model-run test of the operator's tools (promises O16 and O18).

**Symptom.** A restore lost a replica's move, and that successor won the election. In each directory that had seen a lost entry but not the move,
`network accept-restore` and `ledger accept-restore` failed with `replica_behind`, although they reached a current majority.

**Cause.** Only the leader answers `history_diverged` for a checkpoint after the ledger's end, because a follower may merely lag.

**Fix.** If no replica serves the checkpoint, `detect_restore` has a majority confirm the ledger's end. A checkpoint after that end is lost. Otherwise the error stands.
The reproduction then passed.

**Cost.** In that case, the command first waits 30 s. Without a majority, it fails up to 12 s later than before.

**Test.** `tests/client/test_restore_detection.py`.
