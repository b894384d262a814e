# F1233: a restart reset the counts of refusals and of harm to each class

**Found by** the developers of the [bounded gate](../bounded-gate.md), which deleted the test of an earlier fix.

**Symptom.** After a restart or a takeover, the gate's limits were narrow again on a parent that had stalled the chain, and a repeatedly harmed class was no longer watched.

**Cause.** Both were only in memory. A change of the evaluation's precision reset the sums too.

**Fix.** `validator/refusals.py` counts the `turn_refused` events since the head's entry, so every validator has the same count and draws the same sample.
A field in the job was rejected, because validators of 0.4.0 refuse unknown fields. The sums of harm are stored in `harm-sums.npz` after each gate, for one secret dataset.

**Still open.** Another validator, or one with an erased disk, starts with sums of zero. They come from refused uploads, which replicas delete, and from measured values, which the ledger must not publish.

**Cost.** A gate reads the head and the entries that its validator has not yet seen.

**Test.** `tests/validator/test_gate_memory.py`, where the erased disk is an expected failure.
