# F940: one corrupt file made `mirror archive` omit a mirror's intact files

**Found by** a developer, from a lead of an independent, model-run test of the operator's tools.

**How it showed.** In a test with replicas in one process, the archive had lost its files. A mirror had them, and the first segment was corrupt.
`mirror archive --accept-data-loss` reported the later, intact files as lost too.

**Cause.** The client skips a mirror for 300 s after a corrupt file. Except in a move, each retry pass reset that only once, before the same file.

**Fix.** In [`ArchiveReader`](F913-outage-during-archive-move.md), an absent or corrupt file never excludes a server.

**Cost.** One more request to each mirror for each lost file and pass.

**Test.** `end_to_end/test_archive_outages.py::test_corrupt_file_does_not_exclude_a_mirror`.

**Superseded.** Since [F855](F855-archive-has-the-only-copy.md), the command copies from a second store. This code and its tests were removed.

**Removed tests.** Commit b200fee3 ("Archive to two independent stores") removed `test_corrupt_file_does_not_exclude_a_mirror`.
