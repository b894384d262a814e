# F985: the scan of `DATA` released a task's file locks

**Found by** an independent, model-run test of the fix of [F981](F981-growing-log-below-a-link.md), which caused it (promise S4).

**How it showed.** A custom task kept a SQLite database in WAL mode open, below a link in `DATA`. Another program deleted 500 of 1,000 rows, and the next turn still saw all of them.

**Cause.** The scan opened files to recognize appends. Closing any descriptor of a file releases all of the process's POSIX locks on it, which can also corrupt a SQLite database.

**Fix.** The recognition of appends is undone, so the scan opens no file. The turn now sees 500 rows. An appended line that records a deletion also causes a reload in a turn again.

**Cost.** F981 is open again.

**Tests.** `test_scan_keeps_the_posix_locks_of_the_task` and `test_appended_text_reloads_in_a_turn` in `tests/contributor/test_appended_files.py`.
