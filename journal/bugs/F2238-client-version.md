# F2238: an operator could not refuse clients of 0.4.0

**Found by** an independent, model-run test of the upgrade.

**Symptom.** After the upgrade, a contributor of 0.4.0 was still told an `epsilon` of 8 that was really 17.7, and its deltas were published. `min_client_version=4` was refused.

**Cause.** The fixes of the client had not raised its version.

**Fix.** It is 4, and the upgrade ends with raising `min_client_version`. The default stays 3, because it is part of the rules, and the protocol is unchanged.
A second test found that new networks still admitted such clients, so `init` requires version 4 if the recipe has `epsilon`. A later `set-recipe` does not raise it.

**Test.** `contributor/test_changed_terms.py::test_operator_can_require_a_client_after_release_0_4_0`
