# F833: a file that was saved just before a turn was trained on after its removal

**Found by** an independent, model-run test of the client fixes (promise S4).

**How it showed.** A file was saved just before turn 1 and deleted during it. Turns 2 and 3 trained on it, with the text task and with a custom one.

**Cause.** A reload within a turn recorded only the stamps of unchanged files, but only the photo loader omits the others. Their removal therefore caused no reload.
A file that was created between a scan and its load had no stamp either.

**Fix.** The trainer also records the stamps of the other files that the loader may have read. A change to any of them drops their examples or reloads the dataset.

**Cost.** One more scan after each load of a custom task. That scan misses a file that is created, read and removed within one load.

**Test.** `test_file_that_a_reload_added_is_dropped_after_its_removal` in `tests/contributor/test_changes_during_loading.py`.
