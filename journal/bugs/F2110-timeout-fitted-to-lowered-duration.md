# F2110: `activate-rules` underestimated a step after the turn's duration was lowered

**Found by** an independent, model-run test of upgrades, by reading. The fix of [F1741](F1741-turn-below-minimum.md) caused it, so no release had it.

**Cause.** The time of a step was the current `turn_duration_ms` divided by the calibrated steps. After the operator had lowered that duration, the timeout could stay too short for 100 examples.

**Fix.** The estimate uses the genesis record's duration if that is longer.

**Cost.** If the operator also lowered `step_count`, the timeout can grow by more than it must.

**Not a bug.** The estimate ignores a task's own `min_example_count`. Every earlier release's contributors already required it, so an upgrade adds nothing there.

**Test.** `test_activation_times_the_steps_by_the_calibrated_duration` in `tests/contributor/test_minimum_turn_timeout.py`.
