# F625: free challenges made a validator train, and stopped the chain

**Found by** an independent, model-run attempt to break the fix of [F505](F505-dormant-backdoor.md), which caused it.

**Symptom.** A cheater weakened its own trigger until it passed the first test and failed the confirmation, which returns the bond. Six copies stopped a chain with one validator for 37 and 49 s, with turns of 4 s.

**Cause.** Each copy ran the reference turns before the cheap confirmation, in the loop that also runs audits.

**Fix.** Before it trains, the first validator also measures the confirmation's examples, and dismisses evidence that fails there. Training now ends in an overturn or a lost bond, except [once per turn](F624-disguised-backdoor.md).

**Result.** On real processes, with a trigger that converted 51% and 44% of the two halves, six copies took 0.3 to 0.4 s each and lost their bonds. The longest interval without a version was 1 s.

**Rejected.** Training in the confirmation, whose failure always returns the bond.

**Cost.** Evidence near the threshold loses its bond more often. A true challenge still pauses a chain with one validator, by two turn durations in that test. The overturn would discard those versions anyway.

**Test.** `tests/validator/test_evidence_terms.py::test_evidence_that_a_confirmation_would_fail_is_dismissed_without_training`.
