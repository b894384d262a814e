# F2191: a large excluded directory makes turns expire (partly fixed)

**Found by** an independent, model-run test of the fix of [F2142](F2142-excluded-hidden-album.md).

**Symptom.** On `chat`, `--exclude project` covered 250,000 files in `project/.git`, and both turns expired. [F2172](F2172-exclusion-reads-state-directory.md) stopped reading `.git`, but not `Trash` or `Hidden`.

**Cause.** Each check before an upload listed those files, and matched each with each pattern.

**Fix.** A hidden directory is matched once for all its files, which are listed without `pathlib`. With 50,000 files in `Trash`, a check takes 0.4 s of CPU time instead of 2.4 s.
Omitting hidden directories from the check would be faster, but would miss a text that is copied into one during a turn.

**Cost.** A second pattern that matches only inside such a directory no longer stores its own copy of that content. See [F2198](F2198-pattern-inside-hidden-directory.md).

**Still open.** The time remains linear. An excluded directory that is not hidden is scanned and matched file by file, which takes 4.4 s for 50,000 files, several times in a turn.
Comparing only the directories' stamps, as for photos, would miss text that is appended to an excluded file.

**Test.** `test_check_does_not_match_each_excluded_file` in `tests/contributor/test_exclusion_contents.py`. Its case `Build` is expected to fail.

**Later.** The scan now [precedes the slot](../member-slot.md#the-checks-that-moved), where only stamps are compared, unless DATA has changed. `tests/contributor/test_check_in_slot.py` covers that.
