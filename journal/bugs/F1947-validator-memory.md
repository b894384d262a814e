# F1947: the photo tutorial needs about 11 GB, not 8 (partly fixed)

**Found by** an independent, model-run test of the tutorial, in one run.

**Symptom.** With `facebook/dinov2-small`, the validator reached 8.2 GB by version 10, and kept 6.7. A contributor needed up to 2.8 GB. The validators
of chat and speech had 2.7 GB at version 4.

**Cause.** Gates, audits, steering and gradients have a thread each. They can overlap, and each kept the peak of its own malloc arena.
No change since 0.4.0 was found to cause it. A script ran the real evaluation, gradient, metric and training step of that model on four threads, first in turn and then at once, in float32. Each row is one run:

| | Peak, GB | Kept, GB |
|---|---|---|
| 0.4.0 | 5.8 | 5.2 |
| Before the fix | 5.8 | 5.1 |
| One arena | 4.1 | 2.6 |
| `malloc_trim` after each job | 5.2 | 0.5 |
| Both | 4.4 | 0.6 |
| No heap for tensors above 2 MB | 4.2 | 0.8 |

The script omits the jobs that 0.4.0 lacked, such as a gate's reference turn, and no real validator of 0.4.0 was run.

**Fix.** A validator has one arena, like a contributor. The other rows had no lower peak, and fault their pages in again. No cost in time was measurable on the loaded machine.

**Still open.** A real validator with the fix, on three cores, peaked at 6.6 GB from version 3 to 9, while a gradient, an audit and steering overlapped, and kept 5.2. Without the fix, it had reached 5.3 GB by version 3, before any steering.
With a contributor, that still exceeds 8 GB. Left to try: fewer jobs at a time, which delays audits, and evaluation batches that follow the size of the activations. This model's have 128 photos, and take about 0.9 GB.

**Test.** `validator/test_heap.py`, where the overlap is an expected failure.
