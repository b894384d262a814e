# F2237: after several undos, the export could have a negative variance

**Found by** an independent, model-run test of the validators, by reading. It was reproduced only in a unit test.

**Cause.** The mean subtracts an inverse's change from every version since the undone one. A version in between may have replaced the buffer by a much smaller value, and that of an undone turn stays in the mean.

**Fix.** Where that leaves a non-negative buffer at or below 0, the mean takes the value of the newest version.

**Test.** `validation/test_undo.py::test_mean_has_no_negative_variance_after_several_undos`
