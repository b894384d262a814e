# F68: poison in lineage (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Poison below the gate's limits enters the lineage and raises the export's loss.

**Cause.** The gate tolerates a negative slope, which some honest turns have.

**Test.** `tests/validation/test_incentives.py::test_negated_training_does_not_raise_the_loss_of_the_export` is expected to fail.
