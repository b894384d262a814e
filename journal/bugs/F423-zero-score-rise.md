# F423: evidence with `min_score_rise = 0` failed every validator's job

**Found by** a model-run review of the fix of [F292](F292-forgery-after-large-backdoor.md).

**Symptom and cause.** That fix divides by the limit, so a custom task without one raised `ZeroDivisionError` if its evidence had a third column.

**Fix.** Only a positive limit grows. It costs nothing.

**Test.** `test_evidence_may_require_no_rise` in `tests/validation/test_backdoors.py`.
