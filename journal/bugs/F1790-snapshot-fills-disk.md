# F1790, snapshots: a temporary file filled the disk and ended the replica

**Found by** reading, and reproduced by an independent, model-run test of the core (`snapshot_write_on_low_disk_ends_replica`).

**Symptom.** With 16 to 19 MB free and a snapshot of 21 MB, a replica exited 2 and 5 times in 90 s, although its entries fitted.

**Cause.** It tried to write the snapshot for newcomers every second. Each attempt filled the disk until its temporary file was deleted, and a write of the log in that moment is fatal.

**Fix.** Every snapshot or checkpoint that a replica rebuilds or downloads first requires its size and 8 MiB of free space. Otherwise the request gets `storage_unavailable`.

**Cost and limits.** `mirror archive` needs those 8 MiB too, for its checkpoint. The space is checked and not reserved, so concurrent downloads from the archive can still use it up.

**Test.** `test_snapshot_is_not_written_into_the_reserve_of_the_log` in `tests/end_to_end/test_full_disks.py`.
