# F1233: a restart reset the counts of refusals and of harm to each class

**Found by** the developers of the [bounded gate](../bounded-gate.md), which deleted the test of an earlier fix.

**Symptom.** After a restart or a takeover, the gate's limits were narrow again on a parent that had stalled the chain, and a repeatedly harmed class was no longer watched.

**Cause.** Both were only in memory. A change of the evaluation's precision reset the sums too.

**Fix.** `validator/refusals.py` counts the `turn_refused` events since the head's entry, so every validator has the same count and draws the same sample.
A field in the job was rejected, because validators of 0.4.0 refuse unknown fields. The sums of harm are stored in `harm-sums.npz` after each gate, for one secret dataset.

**Still open.** Another validator, or one with an erased disk, starts with sums of zero. They come from refused uploads, which replicas delete, and from measured values, which the ledger must not publish.

**Tried.** Two designs need no private state. Each row has three chains of the tests' classifier, where every third turn relabels a third of one class.

| The sums count | Poison accepted, of 48 | Honest turns refused, of 96 | That class's recall, percent |
|---|---|---|---|
| Every submission, as now | 13 | 19 | 98.1 to 98.7 |
| Only accepted turns | 14 | 19 | 98.1 to 98.7 |
| Nothing | 46 | 16 | 97.8 to 98.3 |

Without sums, verdicts are equal, but nearly all of that poison passes. Sums of accepted turns could be rebuilt from the ledger, but they decay by only 1% a turn. So a new validator would evaluate hundreds of versions
before its first gate, each with the gate's own limits and refusal count, and another precision would still give other sums. On photos they also [left a recall of 45 instead of 63](../bounded-gate.md#one-relabelled-class). Neither was adopted.

**Cost.** A gate reads the head and the entries that its validator has not yet seen.

**Test.** `tests/validator/test_gate_memory.py`, where the erased disk is an expected failure.
