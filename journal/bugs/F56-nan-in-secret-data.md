# F56: one NaN in `secret_data` made `network init` publish untrained weights

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`nan_secret_row_discards_initial_training`).

**Symptom.** `init` exited with 0, printed "Version 0 has loss nan", and published the random initial weights. `--dry-run`
passed even if every secret row had a NaN.

**Cause.** Validators read 1,024 secret examples, but the calibration required finite losses only on the gate's 512. The
initial training compares mean losses over all 1,024. No comparison with NaN is true, so it kept its starting weights.
The dry run evaluated one batch, and ignored the result.

**Fix.** `operator/secret_check.py` runs the validators' `OutputCache` over all 1,024 examples, and requires finite losses
and gradients. An exception of the task becomes an error that names `secret_data`. `init` calls it before any training and
again on the final version 0. `--dry-run` and `recalibrate` call it too.

**Rejected.** Skipping such examples in the initial training: the validators' published evaluation would still be NaN.

**Cost.** Two more evaluations of 1,024 examples in `init`, and one in the dry run.

**Test.** `tests/operator/test_secret_check.py`.

## Follow-up: `init` refused finite data

**Found by** an independent, model-run attempt to break this fix (the reproduction
`init_refuses_untrained_overflow`).

**Symptom and cause.** A regression. A Poisson regression with `BatchNorm1d` on unscaled features overflows until its
running statistics are trained, and the first check evaluated the untrained weights.

**Fix.** That check refuses only exceptions. Finite losses are required after the warm-up, before the initial training. A
dry run whose losses are not finite after one step checks again after 128. The initial training treats a starting loss of
NaN as infinity, or it would keep the untrained weights of such a model.

**Rejected.** Looking for NaN in the examples: a task may use it for missing values.

**Cost.** `init` reports a NaN only during or after the warm-up, and checks once more.

**Test.** `test_overflow_of_the_untrained_model_is_accepted`.
