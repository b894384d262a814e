# F1786, in part: `set-recipe` to or from Muon stopped all audits

**Found by** a model-run reading of the design.

**Cause.** Filtered and plain scores each had a history, so every validator replayed the whole chain at the same time.

**Fix.** One history stores [both powers of the metric](F1710-product-with-the-metric.md), and nothing is replayed.

**Test.** `test_change_to_a_filtered_score_needs_no_replay` in `tests/validator/test_audits.py`.
