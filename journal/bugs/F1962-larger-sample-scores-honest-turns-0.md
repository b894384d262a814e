# F1962: after a few small turns, honest long turns scored 0

**Found by** an independent, model-run test of the fix of [F1801](F1801-pay-remedy-does-nothing.md), which caused it. No release had it.

**Symptom.** After ten stock turns of 128 examples, 7 of the next 24 long honest turns were unpaid, and every later audit read the whole secret dataset instead of 768 examples. On 0.4.0, none was unpaid.

**Cause.** The low scores made the outlook for pay ask for a larger sample. Above half of a turn, the audit dropped the turn's own gradient for the shared one, which such a sample refreshes rarely.
The sample then never shrank, because each audit repeated the count of the last four.

**Fix.** A long turn is always scored on its own gradient. If pay requires more than twice the usual count, the audit first reads that usual count. From level 7 on, which noise reaches in 0.1% of the turns,
it extrapolates the slope to the required count. Otherwise it reads all required examples. Either way it reports the required count.

**The first fix** kept an own score from level 5 on with its own small count, and scored weaker turns on the shared gradient. Long turns were paid again (0 of 24 unpaid), but weak ones still met an outdated gradient,
noise got a second chance, and the mixed counts [reset the scale of pay](F2010-mixed-sample-sizes.md).

**Rejected by reasoning.** A mean of the own and the shared gradient: a large sample amplifies the outdated one's bias. The shared gradient with a correction from a small own sample: the correction's error remains, so more examples would not restore pay.

**Result.** The reproductions of F1962, F2010 and F1801 pass on real processes, in one run each.

**Cost.** While a larger sample is required, the audit of a weak turn or of accepted noise reads all of it, which can be as much as dozens of turns of training. The secret dataset's size bounds it.
The sample shrinks again only by a rotation.

**Tests.** `test_long_turn_that_its_own_gradient_measures_ignores_an_outdated_large_one` and `test_weak_long_turn_is_not_scored_on_an_outdated_gradient` in `tests/validator/test_sample_size.py`.
