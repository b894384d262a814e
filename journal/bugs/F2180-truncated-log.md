# F2180: a truncated log was salvaged to zero entries

**Found by** an independent, model-run test of the ledger's fixes. Release 0.4.0 has it too.

**Symptom.** A single replica's `log.sqlite` lost the last 4,096 of its 430,080 bytes. `--accept-data-loss` kept 0 of 203 entries, and the replica exited with "The log is empty".

**Cause.** SQLite reads a file that is shorter than its header states only with `PRAGMA writable_schema`. The salvage set it after `PRAGMA synchronous`, which already reads the file and failed. The error was suppressed as damage. `test_truncated_file_is_salvaged` accepts any prefix, also an empty one.

**Fix.** `open_connection` sets it first, for the salvage only. So the hard state and the record of the loss survive too. The same case now starts with 203 entries, as it does when the same bytes are zeroed. That count includes what the new leader appends.

**Cost.** None.

**Test.** The `truncated` cases of `tests/consensus/test_log_salvage.py`.

## A lost interior page or header

**Symptom.** An independent, model-run test removed the last 64 kB of a log of 2.2 MB, just after SQLite had split its root. The salvage kept 0 of 1,069 entries.

**Cause.** It followed SQLite's tree, and so read nothing under a lost interior page or after a destroyed file header.

**Fix.** `log_pages` also reads the leaf pages directly, with the committed frames of the write-ahead log, and opens both files read-only. The salvage keeps the longer of the two prefixes that the chained checksums verify.
SQLite's own recovery extension needs `sqlite_dbpage`, which Python's `sqlite3` lacks here.

A free page can hold replaced entries with valid checksums, so the scan skips the pages of the freelist. If that list is unreadable, the scan counts only if its chain ends in the entry that the state row names.

| Damage to a single replica's log of 3,002 entries | Kept before | Kept now |
|---|---|---|
| Truncated at the first interior page below the root | 0 | 2,065 |
| Root page zeroed | 0 | 3,002 |
| First page zeroed | 0 | 3,002 |
| EIO on each read of the root page | Not run | 3,002 |

Each ran `mirelay replica --accept-data-loss`, which then committed a request. In the first three, the file that was set aside had the bytes of the damaged one.
Of 1,505 random logs with truncations, zeros, noise and flipped bits, about half with replaced entries and without `secure_delete`, none gave anything but a prefix of the true log. 156 gave a longer one than the tree.

**Cost.** A salvage, and a single replica's refusal to start, read the file up to six more times, in Python. This was not timed. Two tests that simulate read errors in `read_entries` now also fail `os.pread`, with the same assertions.

**What remains.** If the header or the freelist is lost together with an entry or the state row, only the tree counts, which can give nothing. A single replica never replaces an entry, so the scan would be safe there, but the salvage does not know the number of replicas.

**Test.** `tests/consensus/test_log_salvage.py`, where the test of a lost header and last page is expected to fail.

**Ruled out.** `backup create` refuses a damaged log, and names the file and the damage. That is intended, because such a backup would silently lack committed entries. A copy of `data/` keeps everything.

The loss of the header together with a later page was [fixed with F2203](F2203-unreadable-write-ahead-log.md).
