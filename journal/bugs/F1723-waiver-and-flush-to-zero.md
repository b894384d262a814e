# F1723: a bond depended on one validator's memory, and a hash on flush-to-zero

**Found by** model-run readings of the design and of the journal. Neither had been observed.

## The bond

**Cause.** A dictionary in one process recorded which challenges of a dormant attack had got their bond back. Another validator, or a restart, gave another verdict.

**Fix.** The verdict depends only on the job. If older versions explain the attack, the bond always returns: the limit of one for each account limited nothing, because accounts are free.
If reference turns explain it, the ledger sets the turn's `has_waived_bond`, and later challenges that need them are dismissed.

**Cost.** That field exists only under rules 5. Under rules 4 every such bond returns, so repeated challenges can delay audits during a window.

**Free bonds raised that of others.** A model-run review of the tests suspected it. On a ledger in memory, four challenges with evidence that an older version explains raised the bond to 16 times its size, and all four bonds returned, as often as wanted.
An author with enough credits could thus price out the challenger of a real backdoor. Under rules 5, such a challenge with a doubled bond now also needs the turn's one waiver, and the ledger dismisses further ones. The same four lose 12 bonds, and 14 at each repetition.

An honest challenger can lose by that only with a `--max-bond` above the default, after the turn's waiver is used, and if the accused turn is not at fault. The evidence of the two is the same, so no rule can refund one and charge the other.

**What remains.** Each turn has its own waiver, so evidence against k turns doubles the bond k times for free, once. Rules 4 keep their behavior.

**Tests.** `tests/validator/test_evidence_terms.py`, and `tests/ledger/test_dormant_bonds.py` with the expected failure.

## Flush-to-zero

**How it showed.** Offline, a child that was encoded after `torch.set_flush_denormal(True)` decoded to another hash, which forfeits, if its parent had a subnormal parameter. Without one, the hashes were equal.

**Cause.** No segment creates a subnormal, and random initial weights had none. A checkpoint's were kept.

**Fix.** `init` sets the subnormals of the fitted version 0 to 0.

**Not covered.** An existing network keeps its subnormals, which matters only if some library enables that mode. Nothing was run on Arm.

**Test.** `tests/operator/test_subnormal_checkpoint.py`.
