# F2236: one outlier in the secret data forfeited an honest deposit

**Found by** an independent, model-run test of the fix of [F2230](F2230-failed-reference-turn.md).

**Symptom.** On an unusually good parent, one flipped exponent bit in the secret file, or one target of 9999, let a challenge without evidence overturn a stock turn.

**Cause.** The reference turn's harm was a plain mean of 256 examples. The outlier's loss fell by enough to make it negative. Its seeds are fixed, so the confirmation agreed.

**Fix.** In a challenge, the lowest twentieth of those harms counts as the next one. That can only raise the limit for a forfeit. The gate keeps the plain mean, because a higher limit there admits harm.

**Test.** `validation/test_reference_turns.py::test_outliers_do_not_hide_harm_from_the_upper_bound`
