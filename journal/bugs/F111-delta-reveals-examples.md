# F111: a delta reveals its examples (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** An accepted delta reveals its mix of classes, and membership with an AUC of 0.60 to 0.73. The test measures 0.65.

**Cause.** Every version is public, and one turn has few examples.

**Tried.** [membership-inference.md](../membership-inference.md) has the failed attempts: noise, truncation of the rank, other rates and larger turns. Nothing further was tried.

**Test.** `tests/validation/test_leakage.py::test_versions_do_not_reveal_which_examples_a_turn_used` is expected to fail.
