# F1718: a revert brought back an overturned backdoor

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** Partial undos had subtracted all of a turn, which a trigger then overturned. After a revert of a later turn, the backdoor succeeded on
67% of the inputs.

**Cause.** The overturn requested no undo, since nothing remained. The revert dropped an inverse, and repeated its undo as the partial one that it had
been.

**Fix.** Under rules 5, a lost undo is repeated whole if its turn is overturned and the head had none of it. That needs no record of the evidence.

**Cost.** It needs rules 5. A turn that was overturned without evidence, and whose best share was 100%, is also subtracted whole again.

**Test.** `test_revert_keeps_an_overturned_turn_out_that_partial_undos_had_removed` in `tests/ledger/test_undo.py`. The reproduction now ends at 0%.
