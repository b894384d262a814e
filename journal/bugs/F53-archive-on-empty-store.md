# F53: `mirror archive` reported success for a store without the archived versions

**Found by** an independent, model-run test of archives (the reproduction `archive_success_on_empty_store`).

**How it showed.** The same URL served an empty store, as with an unmounted volume. The command printed "384 versions are
archived", with none of their segments there.

**Cause.** An unchanged URL counted as proof that the store had everything from earlier runs.

**Fix.** Every run lists the store, and compares the size of each archived file. It repairs what a replica or a mirror
still supplies, and otherwise fails with the list before it archives more. I rejected checking only the last files,
because an expiry rule deletes the oldest first.

A file that is lost for good would then block archiving for ever, and fill the replicas' disks. `--accept-data-loss`
continues, and reports the lost files.

The command also starts from `Operator.connect`, like the other operator commands, instead of any replica's state. That
change came from reading, and has no test of its own.

**Cost.** Each run lists the store and reads all version records. The credentials must permit listing.

**Test.** `end_to_end/test_archive_damage.py::test_store_without_an_archived_file_is_not_extended`.
