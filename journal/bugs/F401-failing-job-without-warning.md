# F401: a job that always raised was retried without a warning

**Found by** a model-run review of the validator's failure handling, and reproduced with a real replica and validator.

**How it showed.** An audit or an evaluation that raised was taken again every second. The validator passed its self-test and stayed online, so only its own log had the error.
`network status` reported at most `audit_backlog`, and nothing for an evaluation.

**Cause.** The self-test evaluates the head as a gate does, and nobody counted the attempts.

**Fix.** The leader counts how often each validator takes each open job. From the fourth time, `network status` reports `validator_failing` with the job's name, until that job ends.
The validator stays online, because one submission can cause the error.

**Cost.** None measured. A new leader counts from zero.

**Test.** `tests/validator/test_failures.py::test_audit_that_always_raises_is_reported`, which never sees a problem without the fix.
