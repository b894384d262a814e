# F397: a fast contributor exhausted its synthetic data, and failed the simulation

**Found by** CI, in which `test_promises_hold_under_every_kind_of_fault` failed once.

**How it showed.** The only honest contributor ended with `InsufficientDataError` after its eighth turn.

**Cause.** Its shard held 18 turns of the calibrated 24 steps, but a turn may run up to four times as many. These ran 51 to 72, so the test failed only on a fast machine.

**Fix.** A shard also covers the contributor's share of the turns at `max_step_count`. Sizing every shard for all turns at that speed was rejected: selecting unused examples
takes longer in a larger shard, which would change the timing of every long scenario.

**Cost.** Shards are up to four times as large with fewer than four honest contributors.

**Test.** `tests/simulation/test_shard_sizes.py`, which fails without the fix.
