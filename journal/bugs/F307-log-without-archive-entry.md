# F307: a log without the entry that archived its versions did not resume

**Found by** the developer who fixed [F06](F06-catching-up-survivor.md). The test below reproduced it.

**How it showed.** The only surviving log named segments that every replica had deleted. No leader was elected until the operator
copied them from the archive.

**Cause.** The archive's URL was only in the entry that the log lacked.

**Fix.** A replica keeps the URL in `data/archive-url`. It writes that file when it applies the entry, and asks a peer for the URL
before it skips a blob on that peer's word. If no peer supplies a blob whose release the log may lack, the replica downloads it
from there, and verifies its hash.

**Rejected.** Abandoning those segments, like those of a pending turn, would lose saved versions. A URL in the hard state would be
lost with a damaged state row.

**Cost.** One file, and one request to a peer for each new release that a replica skips. The operator still copies the segments if
the archive has moved, if that request failed, or if only 6b06b76 has run on the disk.

**Test.** `tests/end_to_end/test_archive_dependencies.py::test_only_log_resumes_without_the_entry_that_archived_its_versions`.
