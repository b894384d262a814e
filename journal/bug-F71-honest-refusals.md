# F71: honest refusals (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Honest turns can be refused and charged, above all with a single class or on a converged model.

**Cause.** The gate's statistical limits overlap with honest turns.

**Test.** `tests/validation/test_incentives.py::test_single_class_collections_pay_no_fee` is expected to fail.
