# F507: a high `min_example_count` made every honest turn pay, or was refused wrongly

**Found by** an independent, model-run attempt to break the fixes of [F460](F460-text-turn-below-minimum.md) and [F473](F473-unreachable-minimum-turn.md)
(the reproductions `minimum_turn_fails_self_check` and `init_refuses_reachable_minimum`).

**How it showed.** With a minimum of 75,000 rows and `step_count = 20`, `init` succeeded, and each turn failed its self-check and paid 10. With `step_count = 1000` and 120,000 rows,
`init` claimed that a turn needs 101 s, although it took 8.7 s.

**Cause.** The client trains the required steps beyond the calibrated ones, and shrinks the delta, but to no less than a quarter. And `init` derived a step's duration from a count that is capped at 10,000.

**Fix.** `init`, `recalibrate` and the client, before it queues, refuse more than three times the calibrated maximum, and name `step_count`. The deadline is compared with the measured duration.

**Cost.** An existing network with such a task takes no turn until it is recalibrated. The factor follows from the shrinking, and was not measured.

**Tests.** `tests/contributor/test_shortest_turn.py::test_minimum_far_above_the_calibrated_steps_is_refused_before_a_turn` and `tests/contributor/test_unreachable_minimum.py`.

**Removed tests.** Commit 75b827fd ("Read the minimum of examples in every turn, and keep edited text used") removed
`test_minimum_far_above_the_calibrated_steps_is_refused_before_a_turn`. Commit 3956f8f8 ("Rewrite network init as phases that check first and resume")
removed `test_unreachable_minimum.py`.
