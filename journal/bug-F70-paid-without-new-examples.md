# F70: paid without new examples (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Deltas without new examples can be paid.

**Cause.** The score measures benefit to a linear stack, and not the origin of a delta.

**Test.** `tests/validation/test_incentives.py::test_delta_without_new_examples_earns_nothing` is expected to fail.
