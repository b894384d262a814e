# F216: the changelog's `set-recipe` step was refused

**Found by** an independent, model-run test of the operator's tools (the reproduction
`changelog_recipe_step_is_refused`).

**Symptom.** `network set-recipe learning_rate=...` failed on every upgraded network, and on a new one that uses its
task's own rate.

**Cause.** Their recipe and calibration name no rate, so the limits could not be scaled to a new one.

**Fix.** The command creates the task's optimizer, takes its highest rate, which is what `learning_rate` replaces, and
records it as the calibrated rate. The usual bounds on the ratio apply.

**Rejected.** Naming `recalibrate` in the changelog: it needs both datasets, and refuses a model that has converged.

**Cost.** The first such change creates the model once.

**Test.** `tests/releases/test_upgraded_recipe.py`.
