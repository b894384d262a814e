# F44: a lower learning rate got honest turns refused as copies

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** After `set-recipe` divided `learning_rate` by 100, 3 or 4 of the next 12 honest turns paid for `copied_delta`.

**Cause.** At a low rate, consecutive turns follow the same gradient. Both the median of recent cosines and the calibrated maximum came from the old rate.

**Fix.** The median uses only submissions under the turn's own recipe. That alone still refused 3 of 12, and in another run 2 of 24 with cosines of 0.50 and
0.53, at the maximum of 0.5. So `adapt_calibration` also moves the maximum toward 0.95: the distance shrinks with the square root of the rate. That curve is
a choice, checked only at a hundredth of the rate. Three runs of `lower_learning_rate_refuses_honest_turns` then refused 0 of 36.

**Cost.** For six submissions after any change of the recipe, only the maximum applies, as in a new network. The scheduled decay of the rate does not move the maximum.

**Tests.** `tests/validator/test_following.py::test_limit_does_not_use_the_cosines_of_another_recipe` and
`tests/validation/test_recent_copies.py::test_lower_learning_rate_raises_the_limit_but_not_above_a_copy`. Each fails without its half of the fix.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_limit_does_not_use_the_cosines_of_another_recipe`.
