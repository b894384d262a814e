# F1050: a removed thumbnail stayed in the index file while it was open

**Found by** a test that searches the cache's bytes for the thumbnail of a newly excluded photo.

**Cause.** We assumed that `secure_delete` overwrites it at the commit. In WAL mode the zeroed page goes to the log, and the
database keeps the old one until a checkpoint. `contribute` can keep the index open for days.

**Fix.** `remove_records` runs a truncating checkpoint without waiting, because a reload holds the previous dataset's snapshot.
A waiting contributor repeats the checkpoint ([F1747](F1747-stale-thumbnails.md)).

**Test.** `test_exclusion_erases_a_cached_thumbnail`.
