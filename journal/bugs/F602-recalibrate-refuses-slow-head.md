# F602: `recalibrate` refused a model that was still improving

**Found by** an independent, model-run test of the operator's tools, and again by a model-run test of the documented upgrade steps.

**How it showed.** On the manual's regression task, at about version 12, the command said that the task cannot be judged. The gate then accepted 60 of 61 honest turns.
The tests' classifier failed likewise at versions 12 and 48, so the remedy for `gate_refusals` was unavailable in most of a chain's life.

**Cause.** The median warm-up turn needed a slope of 1.5 standard errors. That suits a new model, where it finds mislabelled secret data. At a trained head the median is about 0.7.

**Fix.** After version 0, only the best warm-up turn must reach it. That turn sets the unit of the score. The trial turns still decide whether the limits are usable.

**Result.** With four seeds of the regression task, the new limits accepted 59 of 60 honest turns each, without a fee. Those earned 12 to 13 on average, against 12 to 16 before, and noise earned at most 0.1.
On four chains of the classifier, recalibrated at version 48, noise then netted -1.2 to 0.3 a turn, against 0.8 to 1.6 under the old limits.

**Cost.** The unit of the score shrinks with the benefit, so the next 32 honest turns of those chains earned 37 to 58 instead of 13 to 22. The command is less likely to notice unsuitable `training_data`. It still refuses a head at which no turn is measurable, and a network at version 0 keeps the stricter test.

**Test.** `tests/validation/test_recalibration.py`.

**Removed tests.** Commit 24dfd0a6 ("Test the new gate") removed `test_recalibration.py`.
