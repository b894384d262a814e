# F2198: a pattern did not match inside a hidden directory

**Found by** an independent, model-run reading of the fix of [F2142](F2142-excluded-hidden-album.md). A unit test confirmed it.

**Symptom.** `--exclude Kids` covered the copies of the files in `Kids`, but not of those in `Hidden/Kids`. If only the latter existed, the pattern was refused.

**Cause.** A hidden directory was entered only if an exclusion covered all of it.

**Fix.** Hidden and deleted directories are searched for each pattern that does not cover them. One with a leading dot is entered only for a pattern that names it, as in `.notes/diary.txt`.
A refresh during a turn omits this search unless an exclusion is new, so [F2191](F2191-large-excluded-directory.md) does not return.

**Cost.** One walk of those directories before each turn. With 50,000 files in `Trash`, `mirelay check` took 10.4 s, and 10.6 s without them. A file that arrives there during a turn counts from the next one.

**Tests.** `test_excluded_file_covers_its_copy` and `test_pattern_that_matches_only_inside_a_hidden_album_covers_its_copies` in `tests/contributor`.
