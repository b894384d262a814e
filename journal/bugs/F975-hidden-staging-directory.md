# F975: `network init` refuses a task that skips hidden paths (open)

**Found by** an independent, model-run test of the fix of [F925](F925-staging-directory-keeps-keys.md).

**Symptom.** A custom task that skips every file with a hidden component in its path found no secret data, and `network init` failed. 6b06b76 accepted it.

**Cause.** The command loads the validator's copy of the dataset from its hidden staging directory.

**Fix.** None was tried, for lack of time. A visible name is left to try. The task can skip hidden components of the path relative to its dataset instead.

**Test.** `tests/operator/test_staging_path.py`, an expected failure. It shows the path, and not the refusal.
