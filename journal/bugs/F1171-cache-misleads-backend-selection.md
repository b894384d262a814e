# F1171: the cache of frozen layers misled the selection of a backend

**Found by** `benchmarks/frozen_prefix.py`, in which uncached float32 steps on photos were a quarter slower than a plain loop.

**Cause.** The first backend of each precision computed the frozen layers, and the next one read them from the cache. A backend whose first step
took over 7.5 s is not timed again, so it lost to a slower one. For a large model, that could also prefer float32 to bfloat16.

**Fix.** A practice that has added entries is repeated, and only the repetition counts.

**Cost.** One cached step for each precision.

**Test.** `test_backends_are_compared_without_cache_misses` in `tests/tasks/test_prefix_cache.py`.
