# F2203: one unreadable sector of the write-ahead log left no entry to salvage

**Found by** an independent, model-run test of the salvage.

**Symptom.** A single replica had 303 entries in an intact `log.sqlite`, and EIO in the last frame of `log.sqlite-wal`. `--accept-data-loss` kept none.

**Cause.** SQLite reads nothing in that case, and the error also ended the scan of the leaf pages.

**Fix.** The scan uses the commits before the unreadable frame. The same case now keeps 307 entries.
Treating that frame as the end of the write-ahead log would be wrong, because a later commit may have replaced entries. So the scan stops at the commit index of the last readable state row, and requires the chain to contain that row's tail.
A short `pread`, which Linux returns before an unreadable sector, no longer counts as the end of the file.

**Cost.** Readable entries after that commit index are dropped.

**What that left.** If an interrupted checkpoint or a lost page kept the chain from reaching that tail, the scan yielded nothing.

**Test.** `test_unreadable_wal_sector_keeps_committed_entries_and_no_replaced_one` in `tests/consensus/test_log_salvage.py` fails each sector in turn.

**Second fix.** An independent, model-run test showed that one unreadable sector suffices, because the stopping replica starts the checkpoint that it interrupts. All those precautions
exclude replaced entries, and a single replica never replaces one. Its salvage now takes every leaf that continues the checksums, which also ends the rest of [F2180](F2180-truncated-log.md).
Both expected failures are passing tests of that case. A replica with peers still keeps nothing then, and copies their entries.
