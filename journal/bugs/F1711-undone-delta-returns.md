# F1711: anyone could resubmit a reverted, undone or overturned delta

**Found by** a model-run reading of weakened tests, and confirmed by an independent, model-run test of verdicts.

**Symptom.** After a revert, a backdoor's stamp decided 13% of photos. A new account submitted the public delta again, and it decided 78%.
Commit 49172f41 had changed `test_undone_delta_is_paid_once` to expect the acceptance.

**Cause.** The gate compared a delta only with the last 32 of the surviving lineage.

**Fix.** The gate also compares it with the 256 nearest undone deltas of the audits' history, of any age (`validation/undone_copies.py`). It refuses the delta if other accounts' undone turns
explain it, beyond what the submitter's own explain, whether or not it lowers the loss. A validator reads the undone versions before it judges, ahead of any longer replay.

The test takes the cosine with their span twice: after the power -0.5 of the metric, where honest deltas are nearly orthogonal, and after 0.5, which padding in flat directions changes least.
The limit is 2.5 times the median among accepted deltas, and at least 0.5. The first view's is at most 0.9. From 11 refusals on one parent, only a near replay is refused, and from 64 on nothing:
all honest deltas of a convex task can be parallel.

With the offline probes of [F1710](F1710-product-with-the-metric.md), seed 21, these were refused:

| Another account submits | Muon | AdamW | `whitened-muon` |
|---|---|---|---|
| Honest training on other photos | 0 of 43 | 0 of 43 | 0 of 43 |
| Honest training on the undone turn's photos | 4 of 5 | 0 of 5 | 0 of 5 |
| The delta, times a power from -0.5 to 0.25 | 20 of 20 | 20 of 20 | 20 of 20 |
| The delta times the metric, which is mostly another delta | 0 of 5 | 0 of 5 | 0 of 5 |
| The delta with noise of an equal norm in the metric, which was steep for Muon and flat for the others | 5 of 5 | **0 of 5** | 5 of 5 |

On two small tasks, 0 of 144 comparisons refused an honest turn, at reverts of 1 to 12 versions. The Euclidean cosine was rejected: that noise lowers it to 0.06.

**Still open.** Enough padding hides a copy, and so do 64 refusals in a row. The regression coefficient would resist padding, but honest turns reached 0.56 where padded copies had 0.54.
The author can resubmit its own delta, as it could train the same backdoor again, and earns nothing for it.

**Cost.** Once any turn has been undone, a gate takes two more products with the metric. An account that trains on the examples of another's undone turn can be refused, for free.

**Tests.** `tests/validator/test_undone_copies.py`, where the padded copy is an expected failure, `test_gate_memory.py`, and the restored `test_undone_delta_is_paid_once`.
