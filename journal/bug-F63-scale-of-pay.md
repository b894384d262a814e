# F63: scale of pay (open)

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** A majority of negligible deltas lowers the scale of scores and of pay, and then earns up to full pay.

**Cause.** Both the curvature floor and `full_pay_score` follow the latest turns, whoever made them.

**Test.** `tests/validation/test_incentives.py::test_majority_of_negligible_deltas_earns_at_most_the_minimum` is expected to fail.
