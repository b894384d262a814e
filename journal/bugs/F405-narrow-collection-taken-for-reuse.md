# F405: a narrow collection was refused as reuse

**Found by** an independent, model-run attempt to break the second fix of [F64](F64-limit-on-copies.md).

**How it showed.** An honest contributor with nearly one class took every sixth turn, on new examples. Six of her 8 turns were refused without a fee, at cosines of 0.14 to 0.22 and a limit of about 0.12. Under rules version 2, the audit scored two of them as 0.

**Cause.** The same classes also give similar deltas. The tuning chains had a new collection in every turn. The audit did not check the rules version.

**Fix.** The limit on reuse is at least 0.6 of the limit on absolute cosines, and the audit applies it only under rules version 3. All 8 turns are then paid, under both rules.

**Cost and remainder.** That share was chosen on this case, where reuse starts at 0.22, so the margin is small. Before it, of 60 repeated turns of large collections on five real tasks, one exceeded the limit, and the bound would not have saved it. Such a refusal is free.

**Tests.** In `tests/validator/test_following.py`, `test_new_examples_of_the_same_narrow_collection_are_paid` and `test_rules_2_pay_what_only_the_test_for_reuse_finds` fail without the fix.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_following.py`, `test_new_examples_of_the_same_narrow_collection_are_paid`. Commit d3444513 ("Port the server tests to slots, and test competing
members") removed `test_rules_2_pay_what_only_the_test_for_reuse_finds`.
