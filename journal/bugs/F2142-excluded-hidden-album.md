# F2142: the exclusion of a hidden album covered none of its copies

**Found by** an independent, model-run test of the clients, at 922eb0e7.

**Symptom.** An album had a `.nomedia` marker, or the name `Hidden`. `--exclude` accepted it, and a turn published its photos' copies in other
directories.

**Cause.** The content of an exclusion came from the scan, which does not enter such a directory.

**Fix.** The hidden and deleted paths that an exclusion covers are read too. Thumbnails, libraries and version histories are not, because excluding
one would exclude everything.

**Limit.** A photo that is copied into such an album during a turn counts from the next load of `DATA` on. Watching hidden directories before each
upload would walk caches of any size.

**Cost.** An excluded trash also skips the originals of the duplicates in it.

**Test.** `contributor/test_selection_commands.py::test_excluded_hidden_album_covers_its_copies`
