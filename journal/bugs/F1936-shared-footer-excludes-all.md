# F1936: excluding a short file excludes every file with its footer

**Found by** an independent, model-run test of the fix of [F1916](F1916-branch-escapes-exclusion.md).

**Symptom.** The exclusion of a note of one sentence, with a footer of 520 bytes, skipped all 40 letters that had that footer. They are listed. 0.4.0
used them.

**Cause.** A file that has half of the excluded samples counts as a copy, and the footer supplied them.

**Fix.** All files of DATA are compared at once. A window is boilerplate if more than 4 files have it whose other text differs and is the larger part. A file with over 4,096 excluded letters
does not count, and the backups of a growing file count once. So many copies of an excluded file never release it. These limits were chosen by argument.

Excluding `huggingface_hub/cli/*.py` as text now matches 2 of that package's 36 top-level modules, instead of 18. With the denser samples, excluding half of Python's top-level modules matches 3 of the other 84, instead of none.

**Cost.** A part of an excluded file that was pasted into 5 different longer files counts as boilerplate there ([F2054](F2054-quoted-letter-becomes-boilerplate.md)). With an exclusion, `chat` reads its files twice.

**Since F2150.** The search for boilerplate is gone, in favor of [one rule](F2150-exclusion-misses-other-kinds.md). A footer of under 750 letters is still spared. A longer one skips its files again ([F2052](F2052-long-shared-footer.md)).

**Tests.** `test_exclusion_of_a_short_note_spares_files_with_its_footer` and `test_many_copies_of_an_excluded_file_are_no_boilerplate` in `tests/contributor/test_edited_copies.py`.
