# F1521: every validator repeated a slow steering job

**Found by** reading the validators' logs of the target workload's first run.

**How it showed.** All three validators ran the first steering job, for 203 to 284 s each, and the ledger refused the later reports.

**Cause.** A claim expired after `gate_timeout_ms`, which short turns reduce to 120 s. The validators of that run also lost their
connections, which has the same effect.

**Fix.** Steering gets the longer timeout of the other jobs that train. A validator that hangs stops its polls, and still loses the job.

**Test.** `test_job_outlasts_the_gate_timeout`.
