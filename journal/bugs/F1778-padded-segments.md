# F1778: segments that change nothing slow every decoder (partly fixed)

**Found by** an independent, model-run test of turns (the reproduction `padded_segments_slow_every_decoder`).

**Symptom.** 15 further segments of 61 kB in all cost 23 ns a parameter each, against 1.2 for an honest one. The turn was paid, and with 5M parameters one account about halved the honest turns.

**Cause.** Only the compressed size was limited, and every segment is a pass over all weights.

**Fix.** The leader refuses a submission with more than one segment, which is what the stock client sends. It is no rule of the ledger, so it applies under rules 4 too, and earlier entries replay unchanged.

**Cost.** Another client that splits its delta must encode it as one segment, which [has the lower error](../segment-codec.md) anyway.

**Still open.** That one segment can have a sparse code for every weight in under 1% of a byte each, so by those figures it can cost up to about 19 honest ones instead of 290. A limit on the codes for each byte would change the segment format, and was not tried.
It would hardly help: a sparse code can take one bit, so a cheater could pad such a segment to an honest size.

**Tests.** `test_submission_has_one_segment` in `tests/end_to_end/test_refusals.py`. `tests/weights/test_padded_segments.py` is expected to fail.
