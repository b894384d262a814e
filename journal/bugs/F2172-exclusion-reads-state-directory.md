# F2172: an exclusion that covered the state directory grew without bound

**Found by** an independent, model-run test of the fix of [F2142](F2142-excluded-hidden-album.md), which caused it. No release had it.

**Symptom.** After `contribute ~ --exclude '.*'` on `chat`, the selection file had 36 MB after one turn and 777 MB after two.

**Cause.** The hidden directories were read, including the selection file itself, which thereby changed again.

**Fix.** The state directory is never read. A directory with a leading dot is read only if a pattern names it, so that the wildcard no longer reads
every program's data.

**Cost.** The files of an unnamed directory with a leading dot cover no copies.

**Tests.** `test_exclusion_does_not_read_the_state_directory` and `test_exclusion_reads_no_unnamed_directory_of_a_program` in `tests/contributor`

**Case.** That fix compared the name exactly, although a pattern ignores case, so `--exclude .journal` read nothing of `.Journal`. An independent, model-run test found it. Both are now normalized: `test_excluded_hidden_album_covers_its_copies`.
