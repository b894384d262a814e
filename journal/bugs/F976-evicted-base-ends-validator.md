# F976: a race in the cache of weights ended a validator

**Found by** a run of `scenarios/faults.toml`, once in 1,010 faults.

**Symptom.** A validator that followed the head exited with a `KeyError`.

**Cause.** A replay checked that its base was cached, awaited the eviction of files, and then read the cache. `add_weights` takes no lock, and can evict the base meanwhile.

**Fix.** The replay takes its reference before that await. The scenario was not run again.

**Cost.** None.

**Test.** `test_base_that_leaves_the_cache_during_a_replay_is_used` in `tests/client/test_synchronizer.py`, which fails with that `KeyError` without the fix.
