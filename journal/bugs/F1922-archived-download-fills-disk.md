# F1922: one export of an archived version ended a majority of the replicas

**Found by** an independent, model-run test of the core, at 21e9e3c1.

**Symptom.** With 20 MB free on each of three replicas and snapshots of 3 MB, a stranger's `model export` of an archived version made two of them
exit, because their logs could not be written.

**Cause.** The fix of [F1790](F1790-snapshot-fills-disk.md) checked the free space before weights, but not before the up to 127 segments that a
rebuild downloads.

**Fix.** The download of each archived segment, and its copy into the store, first require their space and the log's reserve.

**Cost.** A replica with less space than those segments, one snapshot and one upload answers `storage_unavailable` for that version. A client then
needs the archive itself.

**Test.** `end_to_end/test_lost_archive.py::test_archived_segments_are_not_written_into_the_reserve_of_the_log`.
