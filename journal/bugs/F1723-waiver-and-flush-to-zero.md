# F1723: a bond depended on one validator's memory, and a hash on flush-to-zero

**Found by** model-run readings of the design and of the journal. Neither had been observed.

## The bond

**Cause.** A dictionary in one process recorded which challenges of a dormant attack had got their bond back. Another validator, or a restart, gave another verdict.

**Fix.** The verdict depends only on the job. If older versions explain the attack, the bond always returns: the limit of one for each account limited nothing, because accounts are free.
If reference turns explain it, the ledger sets the turn's `has_waived_bond`, and later challenges that need them are dismissed.

**Cost.** That field exists only under rules 5. Under rules 4 every such bond returns, so repeated challenges can delay audits during a window.

**Test.** `tests/validator/test_evidence_terms.py`.

## Flush-to-zero

**How it showed.** Offline, a child that was encoded after `torch.set_flush_denormal(True)` decoded to another hash, which forfeits, if its parent had a subnormal parameter. Without one, the hashes were equal.

**Cause.** No segment creates a subnormal, and random initial weights had none. A checkpoint's were kept.

**Fix.** `init` sets the subnormals of the fitted version 0 to 0.

**Not covered.** An existing network keeps its subnormals, which matters only if some library enables that mode. Nothing was run on Arm.

**Test.** `tests/operator/test_subnormal_checkpoint.py`.
