# F1270: validators need about 60 CPU seconds for each version of DINOv2-large (open)

**Found by** the [runs of the target workload](../turn-rate.md). The budget is 18.

**Cause.** The number of secret examples that they evaluate. [The measurements](../validator-scaling.md) have each job, and the changes that led from 600 s to 60.
At the roofline of 14.6 ms a pass, the budget allows 1,233 passes a version, with a backward pass as two. Versions 17 to 32 of an offline chain took 1,602 each,
with one gradient for gates and audits. A network computes it twice.

**Tried.** Nothing further. Each remaining cut weakens a verdict.

**Test.** `tests/validator/test_costs.py` counts those passes on a small model, and is expected to fail.
