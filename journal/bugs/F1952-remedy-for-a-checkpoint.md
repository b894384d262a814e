# F1952: the documented remedy did not repair a checkpoint

**Found by** an independent, model-run test of the operator's tools. With every copy of a base checkpoint corrupt and the archive down, a copy from a backup in `data/store/damaged/` repaired nothing.

**Cause.** The manual named that directory for any file, but only the store of blobs reads it.

**Fix.** The manual says to copy a checkpoint over its file in `data/checkpoints/`. The replica already noticed that without a restart, so no code changed.

**Test.** `test_only_copy_of_the_base_is_repaired_from_a_backup` in `tests/end_to_end/test_base_checkpoints.py` follows those steps.
