# F2147: `activate-rules` tripled a timeout that `init` had measured

**Found by** an independent, model-run test of the fix of [F1927](F1927-interrupted-activation.md), which caused it. No release had it.

**Symptom.** On a new network with a configured `step_count`, the command raised `turn_timeout_ms` from 31,000 to 90,000.

**Cause.** It estimates a step's time from the calibration, which is meant for networks of earlier releases.

**Fix.** It leaves the timeout alone if the operator's directory has the measurement of `init`. The tests of F1927 and F2110 now delete that first, as
in an earlier network.

**Cost.** None.

**Test.** `contributor/test_minimum_turn_timeout.py::test_activation_keeps_a_timeout_that_init_has_measured`
