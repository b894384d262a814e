# F351: an evidence confirmation shared half of its examples with the gate

**Found by** an independent, model-run test of the core, by computation.

**Symptom.** Of the 512 examples that the confirmation of a trigger loaded, 256 were also the gate's. The manual promises none.
No wrong verdict was observed.

**Cause.** The output cache and `measure_attack` each drew the same 1,024 indices. The cache split them into halves, and
`measure_attack` into even and odd offsets.

**Fix.** Both call `select_secret_indices`. The first test of evidence reads the gate's half, and the confirmation the other one, as
for harm. A third, separate sample was rejected: it would raise the minimum size of the secret dataset.

**Cost.** During a rolling upgrade, a first test and its confirmation on validators of different releases share 256 examples.

**Test.** `validation/test_evidence_examples.py` records the indices that each test loads. It fails without the fix.
