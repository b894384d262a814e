# F72: scores leak (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** A score reveals whether a turn's examples are in the secret dataset.

**Cause.** Every score uses the same secret examples.

**Test.** `tests/validation/test_leakage.py::test_score_does_not_reveal_whether_examples_are_secret` is expected to fail.
