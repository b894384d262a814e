# F447: a slow validator kept all audits beside a fast one

**Found by** an independent, model-run test of the core, once, for three minutes with a raised `max_audit_backlog`. The fix was tested on the job table, and not on real processes.

**Cause.** [F316](F316-hung-validator.md) compares the durations of gates. During a backlog, the auditing validator gets none.

**Fix.** Audits leave a validator whose last two each took longer than 4 s, than an interval, and than 32 gates of the fastest validator. An audit reads up to eight times the examples of a gate, so that is a factor of four.

**Cost.** The other validator must first fill its cache. If audits are that slow on every validator, they move once an hour.

**Test.** `tests/scheduling/test_slow_auditors.py::test_audits_leave_a_slow_validator_that_gets_no_gates`, which fails without the fix.
