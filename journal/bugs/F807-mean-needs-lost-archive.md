# F807: `model export` failed without a remedy after a revert near a lost archive

**Found by** an independent, model-run attempt to break the fix of F880 (the reproduction `default_export_needs_archive`).

**Symptom.** The archive of versions below 128 was lost, and version 130 reverted. The chain resumed, but `model export` said only "No replica serves /v1/versions/96/weights".

**Cause.** The default export is a mean of up to 32 ancestors, some of which no longer existed.

**Fix.** The error names the missing ancestor, and the `--version` that exports the head. The command still fails, so the reproduction still exits with 1: that mean is lost with the archive ([F855](F855-archive-has-the-only-copy.md)).

**Rejected.** A mean of the available versions. A brief outage would then change the exported model, with exit code 0.

**Cost.** None.

**Test.** `test_mean_with_a_lost_ancestor_names_the_remedy` in `tests/contributor/test_export_outputs.py`.
