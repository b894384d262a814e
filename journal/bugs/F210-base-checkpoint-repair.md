# F210: a damaged base checkpoint waited for the next scan

**Found by** an independent, model-run test of the operator's tools (the reproduction `base_checkpoint_is_not_repaired`).

**How it showed.** With one flipped bit and the archive down, a replica refused downloads and backups, although its peers had the file.

**Cause.** Base checkpoints were checked only every 600 s.

**Fix and cost.** Since [F08](F08-vote-without-base-checkpoint.md), a changed or rejected file starts a scan within a second.
Nothing more was needed.

**Test.** `tests/end_to_end/test_base_checkpoints.py::test_damaged_base_is_copied_from_a_peer_before_the_next_scan`.
