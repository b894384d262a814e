# F2052: excluding one text skips all that share its licence or disclaimer (open)

**Found by** an independent, model-run test of the fix of F1936.

**Symptom.** One exclusion skipped 12 books of 200 kB with a licence of 11 kB, and 300 messages of 400 bytes with a disclaimer of 520. They are listed.
In direct calls, one Russian novel also matched three others on 44 to 47 scattered windows, because a window has only 16 Cyrillic letters.

**Cause.** 32 matching windows make a copy. Shared text is boilerplate only up to 4,096 letters and half of a file.

**What failed.** Without those two limits, both cases pass. But 12 edited copies of an excluded note, or 12 files that quote a whole excluded text, then make it boilerplate, and are trained on:
two of the three cases of `test_many_copies_of_an_excluded_file_are_no_boilerplate` failed. That is worse, so the limits stay.

**Not tried.** Storing the windows of each excluded file separately would tell a whole quotation from a shared part, but not a licence from a private chapter in five documents. Requiring adjacent matches could separate the novels.

**Since F2150.** Under [one rule](F2150-exclusion-misses-other-kinds.md), nothing is boilerplate, so this is wider: it starts at 750 shared letters, and includes conversations. Scattered windows no longer add up over a whole file; the novels were not tried again.

**Test.** `test_exclusion_spares_files_with_a_long_footer` in `tests/contributor/test_excluded_text_records.py`, an expected failure.
