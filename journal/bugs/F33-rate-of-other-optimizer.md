# F33: `recalibrate optimizer=adamw` kept Muon's learning rate

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`recalibrate_keeps_rate_of_other_optimizer`).

**Symptom.** AdamW ran at 0.01875, and every honest turn was refused for `harm` and charged.

**Cause.** The old recipe was passed to `fit_recipe` as overrides, so no search ran. The calibration does not measure its first four
turns, so no child of the real head met the new limits.

**Fix.** A new optimizer without a rate drops the old rate. The command runs the [trial turns](F32-new-network-refuses-every-turn.md)
from the head. It fails if the secret dataset, `turn_duration_ms` or `pipeline_depth` changed meanwhile. The reproduction got
the rate 0.0015, and 0 of 12 turns paid a fee.

`set-recipe` had the same fault: it accepted any rate. It has no data for trial turns, so it refuses a rate outside 1/512 to 2
times the calibrated one, and names `recalibrate`. Those bounds are a judgment, and were not measured.

**Cost.** The search and the trial turns. A large change of the rate needs `recalibrate`.

**Test.** `tests/operator/test_running_changes.py`.
