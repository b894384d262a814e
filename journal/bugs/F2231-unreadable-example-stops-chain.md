# F2231: one unreadable secret example stopped a chain at an unusually good version

**Found by** an independent, model-run test of the validators.

**Symptom.** `rotate-secret` accepted 16,384 examples with one malformed line, because it checks 8,192. After an unusually good version, the gate refused 24 of 24 stock turns.

**Cause.** Only a reference turn raises the bound on harm there, and each one failed on that line. Gates, audits and evaluations already omitted such examples.

**Fix.** After an error, the reference turn is repeated without the examples on which the parent raises. The reproduction then accepted its twelfth turn.

A second test found the same mistake in the reference turns for evidence, where the error acquitted a backdoor. They omit such examples too.
A third found it in the 32 examples of the sampling key, where it ended every validator.

**Cost.** A failed reference turn is followed by an evaluation of its examples.

**Test.** `validation/test_reference_turns.py::test_unreadable_example_is_omitted`, and the next two
