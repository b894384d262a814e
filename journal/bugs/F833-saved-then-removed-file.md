# F833: a file that was saved just before a turn was trained on after its removal

**Found by** an independent, model-run test of the client fixes (promise S4).

**How it showed.** A file was saved just before turn 1 and deleted during it. Turns 2 and 3 trained on it, with the text task and with a custom one.

**Cause.** A reload within a turn recorded only the stamps of unchanged files, but only the photo loader omits the others. Their removal therefore caused no reload.
A file that was created between a scan and its load had no stamp either.

**Fix.** The trainer also records the stamps of the other files that the loader may have read. A change to any of them drops their examples or reloads the dataset.

**Cost.** One more scan after each load of a custom task.

**Test.** `test_file_that_a_reload_added_is_dropped_after_its_removal` in `tests/contributor/test_changes_during_loading.py`.

**A file that existed only during a load** had no stamp in either scan. On real processes, a turn read 1,518 rows of such a file, 8 s after its removal. It now reads none.
For a custom task, the trainer compares the stamps of the directories before and after the load. If they differ, it loads again, unless a turn has started. An equal fingerprint shows that the files were the task's own temporary ones.
Otherwise the dataset stays marked, the next check or turn reloads it, and the test of the deadline counts that reload.

**Cost.** Two more walks of the directories for each load. A task that creates temporary files in `DATA` loads twice, also when it resumes a turn. While files are added during every load, each turn starts with a reload.
The check needs a file system that updates a directory's times.

**Tests.** The three with `custom_loader` in the same file.
