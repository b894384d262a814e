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
