# F353: a change of `challenge_bond` applied to open turns

**Found by** a model-run reading of the code, and then reproduced on the ledger.

**Symptom.** After a change of `challenge_bond`, the challenge of an older turn locked the new bond, while its award still followed
from the old deposit. The operator's checks compare parameters within one revision, so they never saw that combination.

**Cause.** `compute_bond` read the current parameters.

**Fix.** A turn of rules version 3 is challenged for the bond of its own terms, which is also the default of `challenge --max-bond`.

**Cost.** A rule changes. `challenge_bond` in `/v1/status` applies to turns with the current parameters. For one window after a
reduction, a program that sends it as `max_bond` for an older turn gets `insufficient_funds`, which names the bond and costs nothing.

**Test.** `ledger/test_bond_terms.py`. Its cases for version 3 fail without the fix.
