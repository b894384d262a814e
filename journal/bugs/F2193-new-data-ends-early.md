# F2193: under `epsilon`, `--new-data` ended before the first submission

**Found by** an independent, model-run test of the fix of [F1943](F1943-rolled-back-state-directory.md), which caused it. No release had it.

**Symptom.** A process was killed between its first result and the submission. The next start was refused instead of resuming the turn.

**Cause.** The marker was removed when the result was saved.

**Fix.** It is removed once the submission is confirmed.

**Cost.** If the process ends between the submission and its confirmation, the comparison of F1943 stays suspended until the next one.

**Test.** `contributor/test_privacy_terms.py::test_new_data_applies_until_a_result_is_submitted`
