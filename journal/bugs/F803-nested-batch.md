# F803: a nested tensor in a batch crashed `init` and `rotate-secret`

**Found by** an independent, model-run attempt to break the fix of [F694](F694-sparse-batch.md) (the reproduction `nested_batch_crashes_init`).

**Symptom.** A task with jagged tensors, which 6b06b76 ran, ended `init` with a traceback. `rotate-secret` advised deleting an intact dataset. A sparse feature of 2^24 columns took `init` from 3 s to over 60 s.

**Cause.** The check for reused examples made every tensor dense.

**Fix.** It hashes the parts of a nested tensor, and the indices and values of a sparse one. Quantized tensors had the same crash, and are dequantized.
An independent, model-run test then crashed it with a `MaskedTensor` and with `complex32`. It now hashes the inner tensors of any wrapper subclass, and widens that type.
Another test found that only the keys of a nested `UserDict` were hashed, so `rotate-secret` accepted the training data. Any mapping and `UserList` is now expanded.

**Cost.** None for a released format: the hashes of dense tensors are unchanged.

**Test.** `test_sparse_examples_are_recognized` in `tests/operator/test_used_examples.py`. Eight of its eleven cases fail without the fix.
