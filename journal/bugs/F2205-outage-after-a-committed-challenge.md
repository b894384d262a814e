# F2205: `challenge` reported a plain outage after its commit

**Found by** an independent, model-run test of the fix of F2200.

**Symptom.** The only replica was killed just after the receipt. The bond was locked, and the only output was "No replica completed GET /v1/ledger".

**Cause.** Only the wait for the verdict mentioned the challenge, and not the reads before and after it. `join` and `network accept-restore` had the same gap.

**Fix.** `report_commit_on_outage` covers the steps after the receipt in all three commands.

**Cost.** None.

**Test.** The `names_its_commit_after_an_outage` tests in `tests/end_to_end/test_unknown_outcomes.py`.
