# F690: a resumed `mirror archive` left a file of the killed run unsynced

**Found by** an independent, model-run test of the operator's tools, by reading. The test below reproduced the missing sync, without a real power loss.

**How it showed.** A run into a directory ended between a file's rename and its fsync. The next run read the file back from the page cache, and let the replicas delete their copies.
A power loss before the kernel's writeback would have lost that version.

**Cause.** Only an upload synced its object.

**Fix.** An object that already exists is synced too, with its directories. That also covers files that the operator has copied there.

**Cost.** Four fsync calls for each existing file that a run reads.

**Test.** `tests/end_to_end/test_archive_durability.py`.
