# F2230: a failed reference turn forfeited an honest deposit

**Found by** an independent, model-run test of the validators.

**Symptom.** A stock turn was accepted on an unusually good parent. After 8 bytes of the validator's secret file were damaged, a challenge without evidence
took its deposit. One malformed line in a rotated secret file did the same.

**Cause.** The limit of such a challenge rises to what a reference turn does to the same parent. That turn's errors were logged and read as "honest training does no harm".

**Fix.** A finding of harm stands only with a complete reference turn. Otherwise the test is inconclusive, with the new reason `reference_failed`: nobody forfeits, and the bond returns.
Raising the error instead would keep the deposit locked for as long as the example is unreadable.

**Cost.** While reference turns fail, a challenge without evidence overturns nothing. The gate still keeps its lower limit then, which refuses at no cost.

**Tests.** `validator/test_unverified_forfeits.py::test_forfeit_needs_a_complete_reference_turn`, and `validation/test_reference_turns.py`.
