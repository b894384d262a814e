# F1839: a missing extra was found after the queue, or never

**Found by** an independent, model-run test of the connectors.

**Symptom.** Without OpenDP, a contributor failed only when called. A validator without `rapidfuzz` published no quality, and only its log said why.

**Cause.** Only the code that imports a library required it. The dashboard's command ignored the recipe.

**Fix.** `contribute` requires them before its ticket, and a validator at its start. The dashboard adds `privacy`.

**Cost.** A validator without them no longer starts. One that runs while `set-recipe` adds `epsilon` is checked only at its next start.

**Test.** `contributor/test_privacy_terms.py`.
