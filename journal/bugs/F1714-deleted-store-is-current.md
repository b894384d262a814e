# F1714: a replica without any blob was called `current`

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** Two seconds after `data/store` was deleted under a running replica, `network status` exited with 0. An operator who waited for that
before each next replica lost 12, 100 and 147 of about 155 versions.

**Cause.** Only the scrubber noticed a deletion, one blob at a time. Each was repaired before the next was found, so the count of missing blobs was
mostly 0.

**Fix.** A separate loop compares the directory's names with the inventory, every 0.2 s, and reports all absent blobs together. It idles 20 times as
long as it worked, up to 5 s.

**Rejected.** Listing only after the scrubber finds an absent blob still leaves its pause of up to 60 s. Listing in the status request would let any
stranger cause the work.

**Cost.** One listing of the directory for each interval: at most a twentieth of one thread, until a listing takes over 0.25 s. The status can be
outdated by one interval.

**Test.** `test_deleted_blobs_count_as_missing_without_the_scrubber` in `tests/replica/test_repair.py`.
