# F1769: slow downloads filled the replicas' disks

**Found by** an independent, model-run stress test.

**Symptom.** One address read five versions in rotation at 16 kB/s. With room for 40 snapshots, two of three replicas exited with a full disk within
75 s.

**Cause.** The cache deleted a snapshot that a download still had open, and wrote a new copy for the next request. Its limit counted only files with a
name.

**Fix.** A download opens its file for each block, so a deleted file frees its space at once. The cache keeps up to 4 snapshots beyond its 3 while
downloads read them, and serves those again.

**Rejected.** Refusing rebuilds while evicted snapshots have readers lets four slow readers block every export. Truncating an evicted file would end a
process that has it mapped.

**Cost.** Up to 7 snapshots on a replica's disk instead of 3, and one `open` for each 128 KiB. Beyond that number of versions, or if an archive
deletes its file, a download ends and must resume with `Range`.

**Test.** `test_slow_reader_does_not_keep_a_deleted_file_on_the_disk` in `tests/replica/serving/test_downloads.py`, and the last test of
`tests/storage/test_snapshots.py`.
