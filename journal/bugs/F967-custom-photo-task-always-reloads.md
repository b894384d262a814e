# F967: a custom task with a built-in dataset reloaded it at every scan

**Found by** a developer, while reading the fix of [F833](F833-saved-then-removed-file.md). It was shown in a test, not on real processes.

**How it showed.** With unchanged files, the start of a turn loaded the photos again.

**Cause.** The trainer recorded the dataset's own stamps, which a custom task's scan never returns. Those files therefore always looked removed.

**Fix.** Only the built-in tasks use the dataset's stamps.

**Cost.** One more scan after each load, as for other custom tasks.

**Test.** `test_custom_task_with_a_photo_dataset_does_not_reload_unchanged_files` in `tests/contributor/test_unfinished_files.py`.
