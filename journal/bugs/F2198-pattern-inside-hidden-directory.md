# F2198: a pattern does not match inside a hidden directory (open)

**Found by** an independent, model-run reading of the fix of [F2142](F2142-excluded-hidden-album.md). A unit test confirmed it.

**Symptom.** `--exclude Kids` covers the copies of the files in `Kids`, but not of those in `Hidden/Kids`. If only the latter exists, the pattern is refused.

**Cause.** A hidden directory is entered only if an exclusion covers all of it.

**Why it is open.** No fix was tried. Each check before an upload would have to match every hidden file, which was [F2191](F2191-large-excluded-directory.md). `--exclude Hidden` covers those copies.

**Test.** `contributor/test_exclusion_contents.py::test_excluded_file_covers_its_copy` is expected to fail for that path.
