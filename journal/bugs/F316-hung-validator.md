# F316: a validator with a hung job stayed online

**Found by** an independent, model-run test of the core (the reproduction `hung_validator_stays_online`).

**Symptom.** When the auditing validator's disk hung, no version followed for 66 s beside a healthy validator, and the
status said that the chain advanced.

**Cause.** The lease renewal ran on a timer, whether or not the job advanced.

**Fix.** `ValidatorHealth.watch_progress` runs beside each job. Progress is a started batch, a finished call of an
evaluation thread, or downloaded bytes while no such call is pending. Without any for 15 s plus 1 s per 10 MB of
weights, the validator stops polling and reports the job, as in F51. The job continues, and its next step ends the
problem. In one run of the reproduction, the longest gap was 19 s.

**Rejected.** A progress counter in renewals: it needs new replicas and validators, and only the validator knows the
model's cost. CPU time as progress: an endless loop has plenty. Exiting: a false alarm would discard the caches and the
verdict.

**Cost.** A single batch that exceeds the timeout takes its validator offline until it ends. The term for the model's
size is an estimate, and was not measured at 200M parameters. Progress is counted per process, so a hung review is
noticed only once this validator's gates stop too.

**Test.** `tests/validator/test_failures.py`, with `block_gate`.

## Follow-up: a slow validator kept every gate

**Found by** an independent, model-run attempt to break this fix (the reproduction
`slow_validator_keeps_all_gates`).

**Symptom and cause.** With 6 s per read on the auditing validator's disk, 3 versions followed in 50 s beside a healthy
validator. Its jobs made progress, and only an audit backlog moved gates.

**Fix.** The leader times each validator's last two gates (`scheduling/job_durations.py`). If both exceed the interval
between versions and 4 s, a validator without recent gates gets the next two. Jobs stay with that one only if it is over
four times as fast. The reproduction then gave 33 versions in 50 s, and its control 57.

**Rejected.** Moving after one slow gate, or without a comparison: a takeover of the audits costs about 44 of them, and
every validator of a large model may be slow.

**Cost.** Two slow gates precede the move, also after a change of leader. Where all gates are slow, each other validator
runs two per hour. A validator that is slow only in audits keeps them. No protocol change.

**Test.** `tests/scheduling/test_slow_validators.py`.

The same attempt suspected a false alarm: a review that a gate had paused counted as a pending call, so the gate's
download was no progress. Paused threads are now ignored. `test_download_is_progress_beside_a_paused_review` shows it; it
was not reproduced on real processes.
