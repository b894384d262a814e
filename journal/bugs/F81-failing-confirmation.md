# F81: one full disk of two validators stopped the chain

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** The auditing validator's disk filled, and the next turn was refused. No version appeared for about 50 s.

**Cause.** The confirmation outranked the audits, so the faulty validator took it again every second. The audits stayed reserved for it.

**Fix.** That of [F16](F16-audits-starve-challenge.md), at the same cost: a job that a validator has failed goes behind its other jobs.
It then fails an audit too, which passes the audits to the healthy validator.

**Test.** `tests/scheduling/test_job_order.py::test_failing_confirmation_does_not_starve_audits`, which fails without the fix.
