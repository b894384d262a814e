# F1944: the gate refused the honest turns that repair an overconfident model

**Found by** an independent, model-run test of a fix of [F68](F68-poison-in-lineage.md), which caused it. No release had it.

**Symptom.** Two stock clients alternated on a classifier with 10% of random labels, and one had cleaner data. The other had 9 of 10 turns refused, 6
as `no_benefit`. After an accepted delta that multiplied the output layer by 1.2, the gate refused up to 10 turns in a row, although they lowered the
test loss by up to 8%.

**Cause.** Such a turn raises many small losses, and lowers a few large ones. The test on compressed losses, which exposes small ascents, saw only the
former.

**Fix.** That test does not apply once the plain mean has fallen by 1.2 standard errors, and it no longer ends the sampling early.

**Result.** In one run of the first reproduction, none of 20 turns was refused as `no_benefit`.

**Cost.** The gate accepts 63 of 100 small ascents in `test_late_ascents.py`, instead of 55. Without the compressed losses, it accepts 90. The table
of F68 predates this change.

**Still open.** The older test for `low_confidence` also refuses such turns: 5 of 10 before either change. It exists because shrinking the logits
lowers the loss without data, and an honest repair looks the same. That is part of [F1581](../../README.md#known-issues).

**Test.** `validation/test_late_ascents.py::test_turn_that_repairs_an_overconfident_model_is_accepted`.
