# F964: a flipped bit in the schema of the photo index ended every start

**Found by** an independent, model-run test of the clients.

**How it showed.** `check` and `contribute` failed with `no such column: jpeg`, a decoding error, or a traceback, until the index was deleted by hand.

**Cause.** After [F836](F836-damaged-photo-record.md), only two of SQLite's errors caused a rebuild, and the types of most values were not checked.

**Fix.** Every database error causes one rebuild, except those of locks, permissions and the disk. Paths, hashes, signatures and thumbnails are validated as they are read.
The three cases now pass `check`. None of 1,916 random bit flips raised an error.

**Second fix.** 70 of those flips changed the ids of the index, because a hash stays well-formed. Records and signatures now have checksums, which each update verifies,
and a thumbnail's pixels are compared with its hash at each read. Triggers remove a rewritten row's checksum, so 0.4.0 can share the index. An existing row is trusted once.
The random flips were not repeated.

**Cost.** Each update of an index of 50,000 photos takes 0.36 s more (one run, on busy cores).

**Tests.** The tests of invalid values, of well-formed damage and of a damaged schema in `tests/tasks/test_damaged_photo_index.py`.
