# F2181: a salvage dropped the last intact entry

**Found by** a model-run check of the fix of [F2180](F2180-truncated-log.md), which compared the salvaged entries with the file's bytes.

**Symptom.** A log whose remaining pages held 48 complete entries was salvaged to 47.

**Cause.** Python's `sqlite3` cursor steps to the next row before it returns the current one, and drops that row if the step fails.

**Fix.** The salvage's second attempt queries one entry at a time, so no step reaches the next page.

**Cost.** After a read error that ends, the rest of the log is read with two queries for each entry. This was not timed.

**Test.** The `zeroed` cases of `tests/consensus/test_log_salvage.py`.
