# F1705: a challenge without evidence forfeited an honest deposit

**Found by** an independent, model-run test of verdicts and pay, and by a model-run reading of the design.

**How it showed.** With a squared logarithmic error, which is NaN below -1, a stranger's challenges overturned 15 of 93 turns of stock clients.

**Cause.** One non-finite loss among 512 examples upheld a challenge, although the gate reads as few as 64. Both tests drew from all examples, so one example could uphold and confirm.
The limit also ignored `error_factor`, so it overlapped what a stalled gate accepts for a model with running statistics.

**Fix.**
- The two tests read the fixed, disjoint halves that evidence uses.
- A non-finite loss counts as no harm, and the other examples decide. If they show none, the challenge ends unconfirmed, so the bond returns too.
- The limit is 1.25 times the widest [bound](F1701-norm-widens-harm-limit.md), plus four standard errors. Harms are clipped at their 80th percentile, since a gate can miss a minority.
- A gate of 0.4.0 may have accepted a turn of rules 4. Such a turn must also exceed 2.5 times that gate's limit, plus its allowance for error.

**Rejected.** A forfeit above some share of non-finite losses. With an in-batch loss, one bad example spoils its whole batch.

**Result.** The reproduction overturned 0 of 55 turns, and its control 0 of 100.

**Cost.** A turn that harms under a fifth of the examples keeps its deposit, and so does the attack of F1701 under rules 4. The operator can undo both. A challenge that finds a non-finite loss is free.

**Tests.** `tests/validation/test_harm_bound.py` and `tests/validator/test_unverified_forfeits.py`.
