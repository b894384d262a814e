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
