# F355: a validator's `thread_count` did not limit NumPy

**Found by** the developer who ran the promise check for [F106](F106-promise-check-coverage.md).

**Symptom.** A validator with `thread_count = 1` had six busy threads, and used 1.6 of six shared cores. The chain often needed 2.7 s
for a version instead of 0.5 s.

**Cause.** The setting reached only torch. OpenBLAS starts one thread for each core when NumPy loads.

**Fix.** `mirelay validator` sets the thread variables before that import, as `contribute --threads` does. The default of 0 is
unchanged. **Cost:** none.

**Test.** `validator/test_thread_count.py` fails without the fix.
