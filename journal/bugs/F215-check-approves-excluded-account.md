# F215: `check` approved an excluded account

**Found by** an independent, model-run test of the operator's tools (promises O8 and K2).

**How it showed.** `check` said "will do", and `contribute` was then refused.

**Cause.** No finding read the exclusion.

**Fix.** The finding on credits fails, with the operator's explanation.

**Cost.** None.

**Test.** `tests/contributor/test_excluded_check.py`.
