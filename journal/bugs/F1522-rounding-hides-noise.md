# F1522: in bfloat16, the gate accepts noise that float32 refuses (open)

**Found by** a [comparison of both precisions](../validator-scaling.md#does-bfloat16-change-a-verdict), on two deltas.

**How it shows.** On the tests' classifier, noise that shifts all logits equally was accepted 0 of 12 times in float32, and 12 of 12 in bfloat16, at 0.003 to 0.1 reference norms.
For isotropic noise the precisions differed by at most 2 of 12, because float32 accepts most of it too ([F68](F68-poison-in-lineage.md)).

**Cause.** The gate calls a delta noise if it changes the losses much less than a trained one of its norm. Rounding changes them too. A validator selects its precision by the
*reference* norm, so the rounding error exceeds the limit for any much smaller delta.

**Tried.** No fix. Selecting the precision by the submitted norm should remove it, and would let a cheater make gates slower.

**Test.** `tests/validation/test_gate_precision.py`, whose case `bfloat16` is an expected failure.
