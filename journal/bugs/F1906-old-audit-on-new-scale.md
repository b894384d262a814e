# F1906: an old validator's late audit was paid on the new scale

**Found by** an independent, model-run test of the operator's tools. It is part of F1723.

**Symptom.** A validator of 0.3.0 finished an audit just after its replica's upgrade. A score of 0.177 earned 100 credits instead of 17.

**Cause.** Only a validator's polls name its rules.

**Fix.** The leader refuses an audit without `example_count`, which every later validator sends. It is no rule of the ledger, because stored entries
must replay.

**Cost.** None.

**Test.** `test_audit_of_a_validator_with_retired_rules_is_not_paid` in `tests/replica/serving/test_quota_routes.py`.
