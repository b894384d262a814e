# F2180: a truncated log was salvaged to zero entries

**Found by** an independent, model-run test of the ledger's fixes. Release 0.4.0 has it too.

**Symptom.** A single replica's `log.sqlite` lost the last 4,096 of its 430,080 bytes. `--accept-data-loss` kept 0 of 203 entries, and the replica exited with "The log is empty".

**Cause.** SQLite reads a file that is shorter than its header states only with `PRAGMA writable_schema`. The salvage set it after `PRAGMA synchronous`, which already reads the file and failed. The error was suppressed as damage. `test_truncated_file_is_salvaged` accepts any prefix, also an empty one.

**Fix.** `open_connection` sets it first, for the salvage only. So the hard state and the record of the loss survive too. The same case now starts with 203 entries, as it does when the same bytes are zeroed. That count includes what the new leader appends.

**Limit.** A salvage follows SQLite's tree. It reads nothing under a lost interior page or after a destroyed file header.

**Cost.** None.

**Test.** The `truncated` cases of `tests/consensus/test_log_salvage.py`.

**The lost interior page is open.** An independent, model-run test removed the last 64 kB of a log of 2.2 MB, just after SQLite had split its root. The salvage kept 0 of 1,069 entries.
A scan of the leaf pages, whose chained checksums prove a prefix, was not tried. `test_salvage_keeps_the_entries_before_a_lost_interior_page` is expected to fail.
