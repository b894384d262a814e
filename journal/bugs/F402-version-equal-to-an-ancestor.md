# F402: a version equal to an ancestor was scored as another step

**Found by** a model-run reading of the audit. It was not reproduced on real processes.

**How it showed.** The audit passed the lineage as the keys of a dictionary by hash. If a turn restored an ancestor exactly, the last key was its parent, so it got its parent's score.

**Cause.** Hashes were assumed to be unique. The gate refuses such a turn as a copy, unless the change avoids all 32,768 sampled coordinates of a large model.

**Fix.** The score receives the list of hashes, with repetitions.

**Test.** `tests/validator/test_first_audit.py::test_version_that_equals_an_ancestor_is_scored_as_its_own_step` fails without the fix.

**Related suspicions, not confirmed.** Copies of surviving deltas were padded with directions that change no prediction, on two chains of the tests' classifier. With a common shift of all logits, 20 of 32 passed the gate,
and with rescaled hidden units 16 of 32. They earned at most the minimum, because the stack compares outputs. That is [F70](F70-paid-without-new-examples.md). Dead units are another such direction, and were not run.
Buffers are covered by `inflated-variance` and `compensated-bias` in [reused-data.md](../reused-data.md).

**Removed tests.** Commit 2a76209b ("Score audits against the secret gradient, and bound the pay of noise in the ledger") removed
`test_version_that_equals_an_ancestor_is_scored_as_its_own_step`.
