# F663: `network set` could exclude every machine, and `init` judged a minimum from one timing

**Found by** an independent, model-run attempt to break the fix of [F473](F473-unreachable-minimum-turn.md), as leads.

**How it showed.** A lower `turn_timeout_ms`, or a higher `pipeline_depth`, which resets it, was recorded although no machine could then read the task's `min_example_count` in time.
The chain stopped. `init` refused a network after all of its training if one timing met a load, and accepted one that only machines as fast as the operator's could join.
A machine that was too slow got one warning without a value, and then the status "You were drawn".

**Cause.** The default deadline ignored the minimum, and the timing was compared once and forgotten.

**Fix.**
- `init` takes the shortest of three timings, before the initial training. It raises a default `turn_timeout_ms` until steps that are four times slower fit, and says so. It refuses only an explicit value that excludes its own machine.
- `init` and `recalibrate` store the timing in `operator/minimum-turn.json`. `network set` refuses a shorter deadline that excludes that machine, and a new depth keeps the factor of four.
- The client's warning has the seconds that it needs and has, and its status line says that it is too slow. The practice turn of `check` runs the required steps, as a real one does.

**Measured** with `next-byte` on one core of a loaded machine. With the default model and turns of 60 s, the shortest turn needed 6.3 s of the 30 s that the unchanged default allows.
Turns of three minutes allow 90 s, so the defaults did not exclude a laptop. With `width = 256` and turns of 4 s, the case of F473, the timeout became 55 s, and a turn was accepted.

**Cost.** On a network whose default is raised, a holder can stall as much longer. The factor of four is a choice: an operator with a GPU must set the value.
A network from an earlier release has no timing until `recalibrate`, so `network set` cannot check it. Its contributors then wait at no cost, and say why.

**Tests.** `tests/contributor/test_minimum_turn_timeout.py`, `test_device_that_cannot_meet_the_deadline_waits_until_it_can` and `test_practice_turn_runs_the_required_steps`.

**Removed tests.** Commit 8a2cf253 ("Test the contributor under slots") removed `test_device_that_cannot_meet_the_deadline_waits_until_it_can`.
