# F90: `network init` divided by a zero norm

**Found by** an independent, model-run test of the record of clients' requests (the reproduction
`init_crashes_on_zero_delta`).

**Symptom.** 2 of 7 initializations at too high a learning rate ended in a `ZeroDivisionError`.

**Cause.** A warm-up turn did not change the weights, and `derive_output_limits` divides by each turn's norm.

**Fix.** The calibration refuses such a turn, and names the learning rate. The reproduction reached this error in at least 3 of 8 attempts.

**Rejected.** Skipping the turn, because the same recipe would stop the network's training too.

**Cost.** None.

**Test.** `tests/operator/test_final_checks.py::test_warm_up_turn_without_a_delta_is_refused`.

**Removed tests.** Commit 3956f8f8 ("Rewrite network init as phases that check first and resume") removed
`test_warm_up_turn_without_a_delta_is_refused`.
