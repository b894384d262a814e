# F2203: one unreadable sector of the write-ahead log left no entry to salvage

**Found by** an independent, model-run test of the salvage.

**Symptom.** A single replica had 303 entries in an intact `log.sqlite`, and EIO in the last frame of `log.sqlite-wal`. `--accept-data-loss` kept none.

**Cause.** SQLite reads nothing in that case, and the error also ended the scan of the leaf pages.

**Fix.** The scan uses the commits before the unreadable frame. The same case now keeps 307 entries.
Treating that frame as the end of the write-ahead log would be wrong, because a later commit may have replaced entries. So the scan stops at the commit index of the last readable state row, and requires the chain to contain that row's tail.
A short `pread`, which Linux returns before an unreadable sector, no longer counts as the end of the file.

**Cost.** Readable entries after that commit index are dropped.

**What remains.** If a second fault, such as an interrupted checkpoint or a lost page, keeps the chain from reaching that tail, the scan yields nothing. Both damaged files are kept. The last test of the file is expected to fail.

**Test.** `test_unreadable_wal_sector_keeps_committed_entries_and_no_replaced_one` in `tests/consensus/test_log_salvage.py` fails each sector in turn.
