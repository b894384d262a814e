# F111: delta reveals examples (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** An accepted delta reveals its mix of classes, and which examples it used with an AUC of 0.60 to 0.73.

**Cause.** Every version is public.

**Test.** `tests/validation/test_leakage.py::test_versions_do_not_reveal_which_examples_a_turn_used` is expected to fail.
