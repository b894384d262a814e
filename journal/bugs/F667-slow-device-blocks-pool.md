# F667: a simulated device that could not meet the deadline blocked its process for ever

**Found by** a developer, while checking what [F473](F473-unreachable-minimum-turn.md) means for `scenarios/real/text.toml`.

**How it showed.** In the test only: the account kept measuring its speed, so the pool's process served no further collection.

**Cause.** A pool gave up on a device only if the leader ended its call for its latency. Since F460, a device that is too slow never announces itself.

**Fix.** The pool also gives up once the client has found itself too slow twice. The collection counts as refused.

**Test.** `tests/simulation/test_pooled_slow_device.py`.
