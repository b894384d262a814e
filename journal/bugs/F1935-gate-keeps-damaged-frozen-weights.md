# F1935: a validator never repaired its frozen weights

**Found by** an independent, model-run test of the fix of [F1151](F1151-damaged-frozen-weights.md).

**Symptom.** After 4 KiB of its file were overwritten, it refused every honest turn until its restart.

**Cause.** Only a download checked the file. A gate's parent is always in memory, and refusals keep the head.

**Fix.** Reading a cached version checks it too.

**Cost.** One `stat` for each read. The hash of every 10 minutes can delay a gate.

**Test.** `test_validator_repairs_the_weights_of_a_cached_version` in `tests/end_to_end/test_frozen_blobs.py`.
