# F1909: after the upgrade from 0.3.0, an honest SGD turn without a metric scored 0

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A custom task with SGD had a turn that 0.3.0 had not audited. After the upgrade it earned 0. Audited by 0.3.0, it earned 100.

**Cause.** A turn of steering revision 0 has no metric, so it is scored in the Euclidean one. The filter then removes nothing, and honest deltas keep their common steep directions.
But the audit applied the limit of 0.6 on the cosine with the span of earlier deltas, which presumes the filter.

**Fix.** Without a measured metric, the limit is the 0.95 of unfiltered scores. The span stays the long one, and its slope is still subtracted, so an old sum scores 0.
That also covers a network whose first metric is late or too large. Holding the audit until a metric exists was rejected, because such a network would fill its backlog and stop.

**Result.** With 12 earlier versions, the turn scores 0.09 and earns 71. With 60, it scores 0.01 and earns 5, where its four predecessors had earned 2 to 25. One run each.

**Cost.** Such a turn scores less than its successors with a metric (0.12 to 0.18, and 0.05 to 0.08), because the filter exposes more of what is new.

**Test.** `tests/validator/test_missing_metric.py`.
