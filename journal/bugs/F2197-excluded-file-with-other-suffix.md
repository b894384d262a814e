# F2197: an excluded file with an unsupported suffix covered no copies (partly fixed)

**Found by** an independent, model-run reading of the contributor. A unit test confirmed it.

**Symptom.** After `--exclude '*.bak'`, a copy of `diary.txt.bak` named `copy.txt` stayed usable.

**Cause.** Only files with one of the task's suffixes were read.

**Fix.** The text tasks read every excluded file whose first 4 kB are text, and `speech` tries to decode every file that is no transcript.
A name with a usable suffix anywhere, such as `a.txt.bak`, is always read. The others are read smallest first, until one refresh of an exclusion has stored 16 MiB of their text. Each counts as at least 1 kB.
Without that bound, an excluded source tree or log directory would repeat [F2172](F2172-exclusion-reads-state-directory.md).
A refresh during a turn omits these files unless an exclusion is new, because a growing log would force a new load of `DATA` in every turn.

**Cost.** Excluding backups or built pages now skips their originals, which are listed. With Python's standard library excluded, the selection file has 7.8 MB, and `mirelay check` took 17 s once and then 14 s, instead of 10 s.
`speech` needs about 6 ms, once, for each file that is no audio.

**Still open.** No archive or binary document, such as a PDF, is unpacked, and the files beyond the bound cover no copies. No fix was tried.

**Tests.** In `tests/contributor/test_exclusion_contents.py`: `test_excluded_file_covers_its_copy`, `test_other_formats_add_a_bounded_size` and `test_growing_log_does_not_change_the_selection_during_a_turn`. `test_excluded_archive_covers_its_copy` is expected to fail.
