# F506: a contributor retried the same refused examples until it stopped

**Found by** an independent, model-run attempt to break the fix of [F404](F404-free-refusals-end-contribute.md) (the reproduction `shifted_rows_stop_contribute`).

**How it showed.** A sole honest contributor with rows from a part of the distribution had 14 to 33 free refusals in about 70 turns, and none under 6b06b76. On two of five datasets it then
stopped after twelve in a row, also after a restart.

**Cause.** Refused examples came last, but in a fixed order. Once no others remained, each retry trained the same ones on the same parent.

**Fix.** Then the most recently refused examples come last. On both datasets, the contributor used all rows. The free refusals remain: 15 of 66 and 35 of 86 turns ([F71](F71-honest-refusals.md)).

**Cost.** Up to twelve more passes over the indices when a turn's examples are selected.

**Test.** `tests/contributor/test_retry_order.py`.
