# F1522: in bfloat16, the gate accepted noise that float32 refuses

**Found by** a [comparison of both precisions](../validator-scaling.md#does-bfloat16-change-a-verdict), on two deltas.

**How it shows.** On the tests' classifier, noise that shifts all logits equally was accepted 0 of 12 times in float32, and 12 of 12 in bfloat16, at 0.003 to 0.1 reference norms.
For isotropic noise the precisions differed by at most 2 of 12, because float32 accepts most of it too ([F68](F68-poison-in-lineage.md)).

**Cause.** The gate calls a delta noise if it changes the losses much less than a trained one of its norm. Rounding changes them too. A validator selects its precision by the
*reference* norm, so the rounding error exceeds the limit for any much smaller delta.

**Fix.** Below half of the reference norm, the test for noise reads its own samples in float32. It stops at the first sample that shows an effect.

**What failed.** Selecting the precision by the submitted norm left 12 of 12 accepted at 0.12 to 0.25 reference norms: a shift of all logits makes their rounding coarser, whatever the weights' own rounding is.

**Cost.** On a validator with bfloat16, such a turn takes at least 128 more forward passes in float32, whose frozen outputs are cached separately. That was not timed.

**Not covered.** The other tests keep the validator's precision, and so does this one for larger deltas. A delta near a limit can still get either verdict.

**Test.** `tests/validation/test_gate_precision.py`, from 0.003 to 1 reference norms.
