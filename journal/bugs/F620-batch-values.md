# F620: the operator's commands failed on a batch with a value that is no tensor

**Found by** an independent, model-run test of upgrades, as a lead against the output cache. That site already worked, and a developer reproduced the error at another, in process.

**Symptom.** 0.1.0 ran tasks whose batches hold a list, a number or an array. The check for reused examples, which `init`, `recalibrate` and `rotate-secret` run, raised `AttributeError` for each of seven such types.
Calibration, training, the gate and the published evaluation handled all seven.

**Cause.** For a dataset without ids, the check hashes each value of a batch as a tensor.

**Fix.** It hashes every tensor, array, number and string inside a value. The hashes of tensors are unchanged.

**Cost.** Other objects are left out of the hash.

**Test.** `tests/tasks/test_ordinary_datasets.py::test_examples_are_recognized_in_values_that_are_not_tensors`.
