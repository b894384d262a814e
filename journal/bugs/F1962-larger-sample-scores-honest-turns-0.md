# F1962: after a few small turns, honest long turns scored 0

**Found by** an independent, model-run test of the fix of [F1801](F1801-pay-remedy-does-nothing.md), which caused it. No release had it.

**Symptom.** After ten stock turns of 128 examples, 7 of the next 24 long honest turns were unpaid, and every later audit read the whole secret dataset instead of 768 examples. On 0.4.0, none was unpaid.

**Cause.** The low scores made the outlook for pay ask for a larger sample. Above half of a turn, the audit dropped the turn's own gradient for the shared one, which such a sample refreshes rarely.
The sample then never shrank, because each audit repeated the count of the last four.

**Fix.** A long turn always gets its own gradient first. From level 5 on, that score counts, with its own small `example_count`. Only a turn below that level is scored with the large shared gradient.
Four such small counts in a row end the larger sample.

**Rejected by reading.** An own gradient of the required size would cost up to 40 turns of training in each audit, and ten small turns could cause that for good.

**Result.** In one run of the reproduction, 0 of 24 long turns were unpaid, and all were scored on 768 examples.

**Cost.** While the larger sample lasts, a weak turn is measured twice, and its score can still come from an outdated gradient. Noise gets a second chance of about 2% to reach level 5.

**Still open.** A turn below level 5 on its own gradient is scored on the shared one, which can be outdated. In the reproduction of F1801, the first four turns after a rotation to 262,144 examples earned 0, 0, 42 and 0.

**Tests.** The last two of `tests/validator/test_sample_size.py`. The second is an expected failure.
