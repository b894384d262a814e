# F231: a kill during a salvage left an empty log

**Found by** reading the salvage during the fix of [F09](F09-damaged-logs-resume.md). It was reproduced in a test, not on a real process.

**Symptom and cause.** A salvage renames the damaged file, and then installs the prefix. A start after a kill between the two found no
log, and created an empty one over the finished prefix.

**Fix.** If the log is missing, and both the prefix and a damaged file exist, the store installs the prefix. It is then verified like any log.

**Rejected.** Replacing the log in one rename: its write-ahead log has to move first, so a kill would leave an older log that looks intact.

**Cost.** One more `stat` at a start.

**Test.** `tests/consensus/test_log_file_faults.py::test_interrupted_salvage_keeps_the_valid_prefix`.
