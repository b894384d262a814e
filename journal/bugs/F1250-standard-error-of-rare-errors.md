# F1250: noise was paid once a task was nearly solved

**Found by** a chain of 1,000 turns on the tests' classifier. It had been expected to suspend pay, and did not.

**How it showed.** After turn 200, honest turns still had a mean score of 1.2 to 2.5 standard errors, and probes without data earned up to 2.5 times honest pay.

**Cause.** A few misclassified examples of 1,024 make up the whole gradient. The 128 examples that estimated the standard error often contained none of them.

**Fix.** The estimate reads the 64 examples with the highest loss and 64 of the others, with weights, at the same cost. That chain now has suspended pay in 118 of its first
200 turns, and in all later ones. On a CIFAR-100 head, 5% instead of 7% of the first 200 honest turns earn under a fifth.

**Test.** `tests/validation/test_scoring.py::test_slope_of_a_single_example_is_one_standard_error`.
