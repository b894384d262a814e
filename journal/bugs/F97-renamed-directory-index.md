# F97: a renamed directory's index kept deleted photos

**Found by** an independent, model-run test of real photos and text (promise K23).

**How it showed.** After a rename, the name and thumbnail of a deleted photo stayed in the old index.

**Cause.** An index is named by a hash of its directory's path, so nothing could tell that the directory was gone.

**Fix.** A file beside each index has that path, and every start removes the indexes of missing directories.

**Cost.** The index of an unmounted drive is rebuilt if another directory is indexed meanwhile. An index that was orphaned
before this release has no such file, and is removed after 90 days, as before.

**Test.** `test_index_of_a_renamed_directory_is_erased` in `tests/tasks/test_private_files.py`.

**An independent, model-run attempt to break the fix** reused the old name for a new directory. The file now has the inode number too.
