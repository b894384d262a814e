# F1947: the photo tutorial needs about 11 GB, not 8 (open)

**Found by** an independent, model-run test of the tutorial, in one run.

**Symptom.** With `facebook/dinov2-small`, the validator reached 8.2 GB by version 10, and kept 6.7. A contributor needed up to 2.8 GB. The validators
of chat and speech had 2.7 GB at version 4.

**Cause.** Not established. Gates, audits, steering and gradients have a thread each, they can overlap, and each keeps the peak of its own malloc
arena.

**Tried.** One arena, as contributors have, in a model of the workload: four threads that each run a backward pass of DINOv2-small on 16 photos. In
turn, they peaked at 1.2 GB instead of 2.3. At once, they needed 2.5 GB either way. A validator's jobs do overlap, so it was not applied without a run
of a real one. Left to try: that run, and fewer jobs at a time.

**Test.** `validator/test_heap.py`, expected to fail. It shows only the arenas.
