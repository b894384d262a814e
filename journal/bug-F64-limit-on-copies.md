# F64: limit on copies (open)

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** Three refused copies raise the limit on correlation, and reused examples are then paid.

**Cause.** The third refusal fills half of the history of cosines.

**Test.** `tests/validator/test_following.py::test_refusals_of_one_account_do_not_get_reused_examples_paid` is expected to fail.
