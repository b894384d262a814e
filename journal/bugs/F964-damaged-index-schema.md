# F964: a flipped bit in the schema of the photo index ended every start

**Found by** an independent, model-run test of the clients.

**How it showed.** `check` and `contribute` failed with `no such column: jpeg`, a decoding error, or a traceback, until the index was deleted by hand.

**Cause.** After [F836](F836-damaged-photo-record.md), only two of SQLite's errors caused a rebuild, and the types of most values were not checked.

**Fix.** Every database error causes one rebuild, except those of locks, permissions and the disk. Paths, hashes, signatures and thumbnails are validated as they are read.
The three cases now pass `check`. None of 1,916 random bit flips raised an error.

**Not detected.** 70 of those flips changed the ids of the index, because a hash stays well-formed. Records have no checksum.

**Cost.** None measured.

**Tests.** The tests of invalid values and of a damaged schema in `tests/tasks/test_damaged_photo_index.py`.
