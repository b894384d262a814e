# F694: a sparse tensor in a batch crashed `init`, `recalibrate` and `rotate-secret`

**Found by** an independent, model-run attempt to break the fix of [F620](F620-batch-values.md) (the reproduction `sparse_batch_crashes_init`).

**How it showed.** A task that 6b06b76 ran ended these commands with a `TypeError`.

**Cause.** The check for reused examples converts each tensor to NumPy, which has no sparse layout.

**Fix.** It hashes the dense values, one example at a time.

**Cost.** The time grows with an example's dense size.

**Test.** `test_sparse_examples_are_recognized` in `tests/operator/test_used_examples.py`.
