# F473: `init` accepted a network whose turns were too short for the task's minimum

**Found by** an independent, model-run attempt to break the fix of [F460](F460-text-turn-below-minimum.md).

**How it showed.** With `next-byte`, `width = 256` and `turn_seconds = 4`, the operator's own machine takes no turn, and `check` fails. Nobody pays, but the chain does not advance.

**Cause.** A contributor needs 1.5 times the steps for `min_example_count` within an interval plus the slack. `init` did not compare that with the steps that it timed.
Before F460, such a network ran, and published turns below the minimum for privacy, which is worse.

**Fix.** `init` and `recalibrate` refuse it, from the steps that they time. The remedy of `check` names this cause.

**Cost.** An existing network of this kind needs a higher `turn_timeout_ms`. The comparison omits a turn's start-up and encoding, so a network just above the limit still needs faster contributors.
A step of `scenarios/real/text.toml` took 34 ms on one core, which reserves 1.6 of its 2.25 s, so its slower devices now take no turn. That scenario was not run again.

[F663](F663-minimum-turn-becomes-unreachable.md) replaced the refusal of a default timeout with a longer one.

**Test.** `tests/contributor/test_unreachable_minimum.py`.

**Removed tests.** Commit 3956f8f8 ("Rewrite network init as phases that check first and resume") removed `test_unreachable_minimum.py`.
