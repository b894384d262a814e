# F2145: an undo that failed on one validator never went to another

**Found by** an independent, model-run test of the core, at 922eb0e7. Release 0.4.0 has it too.

**Symptom.** One validator had an unreadable segment. It failed the undo about 90 times in 100 s while a healthy one was idle, and no submission was
accepted.

**Cause.** An undo had no reservation, so the poll that released it took it again at once.

**Fix.** For half of `gate_timeout_ms`, only the online validators that have taken it least often may take it.

**Cost.** A repeated attempt can wait that long for an online validator that is busy.

**Test.** `scheduling/test_undo_jobs.py::test_failed_undo_goes_to_another_validator`
