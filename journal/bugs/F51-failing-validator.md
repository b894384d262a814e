# F51: a validator whose jobs all failed counted as online

**Found by** an independent, model-run test of the ledger and the validators (the reproduction
`validator_without_disk_space_counts_as_healthy`).

**Symptom.** With the only validator's disk full, every turn was assigned, trained and voided, while the status said
that the chain advanced. An exception of the task did the opposite: it ended each validator that took the job.

**Cause.** A poll counted as health. After an `OSError` the validator logged it and polled again, and it caught no other
error.

**Fix.** Any failure of a job gives no verdict, and starts a self-test: an evaluation of the head with an empty cache
and, after an `OSError`, a write of the model's size. While the test fails, both job loops and their lease renewals
stop, and the validator reports the error each second (`validator/health.py`). The leader then moves its jobs, or
assigns no turn and shows `no_validator`. Each repetition reads the current head and secret hash, so a revert or a
rotation repairs a validator without a restart. A half-copied rotated dataset is reported too, whatever the task raises.

**Rejected.** Going offline after any failed job: one submission that makes the task raise would stop all validators.
Such a gate is retried until its timeout. Turning the exception into a finding: a validator's own fault would cost a
deposit. Only reporting the problem: the other loop's next poll erases it.

**Cost.** An evaluation of 512 examples after each failed job. No protocol change, so an older leader shows the problem
too.

**Test.** `tests/validator/test_failures.py`.

## Follow-up: the self-test kept a working validator offline

**Found by** an independent, model-run attempt to break this fix (the reproduction
`self_test_keeps_validator_offline`).

**Symptom and cause.** A regression. With 80% of the model's size free, one failed write stopped the validator for good.
The self-test needed space for a whole snapshot, and a gate needs only a segment.

**Fix.** The test writes the size of the latest job's largest segment. After consecutive disk errors, it writes the
model's size, but only for 60 s. The reproduction then gave 31 versions in 25 s, and its control 29.

**Rejected.** Always testing a segment: a validator whose jobs fail for lack of a snapshot would count as online again.

**Cost.** Such a validator tries one job per minute. Two consecutive disk errors can idle a working one for 60 s.

**Test.** `test_validator_resumes_without_space_for_a_snapshot` and the case `fail_large_writes`, in the same file.
