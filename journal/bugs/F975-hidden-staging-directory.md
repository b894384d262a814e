# F975: `network init` refused a task that skips hidden paths

**Found by** an independent, model-run test of the fix of [F925](F925-staging-directory-keeps-keys.md).

**Symptom.** A custom task that skips every file with a hidden component in its path found no secret data, and `network init` failed. 6b06b76 accepted it.

**Cause.** The command loads the validator's copy of the dataset from its hidden staging directory.

**Fix.** The directory is `OUTPUT.mirelay-staging-*`, which is not hidden. The hidden ones that release 0.4.0 left are still deleted. An output path that is itself below a hidden directory stays so.

**Test.** `tests/operator/test_staging_path.py`. It shows the path, and not the refusal.
