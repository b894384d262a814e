# F1715: evidence on which the task raised locked credits for good

**Found by** an independent, model-run test of leads from a reading of the design.

**How it showed.** A custom `compute_scores` raised `IndexError`. The deposit, the reward and the bond stayed locked through a restart, a revert and `close`.

**Cause.** The job caught only `EvidenceError`, and only a verdict ends a challenge.

**Fix.** If the task raises in two attempts, but evaluates the parent's losses after each, the challenge ends unconfirmed. Neither party pays, since the fault may be the task's.
The error's text goes only to the validator's log. If the parent fails too, the validator is at fault, and the job stays open.

A cheater could then have escaped by making its version raise on one secret example. So a batch that raises is bisected, and only the examples that raise alone count as not converted.

**What failed.** Filling one row for each failed example. Evidence omits the examples of its target class, so rows and examples do not correspond.

**Cost.** Such a challenge is free, and can be repeated during the window. A backdoor whose own trigger makes the task raise on most examples cannot be convicted, because a forger
could do the same to an honest turn. A validator that lacks the memory for reference turns ends a true challenge unconfirmed.

**Test.** `tests/validator/test_unverified_forfeits.py`.
