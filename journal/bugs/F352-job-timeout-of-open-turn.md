# F352: a change of `gate_timeout_ms` affected the jobs of open turns

**Found by** a model-run reading of the code, and then reproduced on the job table.

**Symptom.** After the operator lowered `gate_timeout_ms`, a validator lost its claim on an older turn's job early. After a raise, a
stuck job stayed claimed, and a challenge stayed reserved, beyond the turn's own timeout.

**Cause.** `scheduling/jobs.py` read the current parameters twice, while the ledger voids a turn by the terms of its assignment.

**Fix.** Both sites read the turn's terms. They are soft state, so no rule changes. **Cost:** none.

**Test.** `scheduling/test_changed_terms.py`. All three cases fail without the fix.
