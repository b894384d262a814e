# F604: with little `training_data`, `network init` tested only short turns (partly fixed)

**Found by** an independent, model-run attempt to break the fix of [F603](F603-trial-turns-on-memorized-data.md).

**How it showed.** With 4,000 training examples, `init` accepted the task of [F32](F32-new-network-refuses-every-turn.md). In three of four networks the gate then refused all 7 to 9 honest turns, most for a fee.

**Cause.** A trial turn has at most a quarter of `training_data`, which gave it 8 of a contributor's 96 steps.

**Fix.** If the secret examples that the gate never reads allow a longer turn, one of five such turns must pass first. `init` then refused the reproduction in three of three runs.

**Cost.** Usually one more full turn in `init` and `recalibrate`.

**Still open.** If both datasets are too small, no full turn can be tested. A running network [reports and waives](F281-gate-charges-honest-turns.md) such refusals after 11 fees.

**Test.** `tests/validation/test_trial_turns.py::test_version_0_that_fails_only_full_turns_is_refused`. Its case with 1,024 secret examples is expected to fail.

**Removed tests.** Commit 24dfd0a6 ("Test the new gate") removed `test_version_0_that_fails_only_full_turns_is_refused`.
