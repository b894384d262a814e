# F59: `recalibrate` overwrote `label_counts = []`

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`recalibrate_enables_label_counts`).

**Symptom.** A recalibration without assignments enabled the skew correction, and the command line could not disable it again.

**Cause.** Empty counts were taken to mean a network of format 1, which has none yet.

**Fix.** The counts are measured only if the ledger has no recipe. `label_counts=[]`, or any other array, works as an assignment.

**Cost.** None.

**Test.** `tests/operator/test_running_changes.py::test_recalibration_keeps_empty_label_counts`.

**Removed tests.** Commit 24dfd0a6 ("Test the new gate") removed `test_recalibration_keeps_empty_label_counts`.
`operator/test_running_changes.py::test_measurement_keeps_empty_label_counts` covers it now.
