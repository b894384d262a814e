# F2010: mixed sample sizes reset the scale of pay

**Found by** an independent, model-run test of verdicts and pay. The first fix of [F1962](F1962-larger-sample-scores-honest-turns-0.md) caused it, and no release had it.

**Symptom.** After ten small turns, long turns alternated with turns of 160 examples. Every long turn earned `max_reward` instead of 21 to 38 credits, and the small ones earned 0.

**Cause.** Strong turns were reported with a small `example_count`, and weak ones with a large one. The ledger compares only scores of similar counts, so it stopped at the first small count behind a large one, and each scale came from one or two scores.

**Fix.** All audits report the required count. A conclusive slope on fewer examples is extrapolated to it. F1962 has the cost.

**Test.** `test_long_turn_that_its_own_gradient_measures_ignores_an_outdated_large_one` in `tests/validator/test_sample_size.py`.
