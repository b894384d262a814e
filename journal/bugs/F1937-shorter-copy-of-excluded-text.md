# F1937: an earlier, shorter copy of an excluded file was trained on

**Found by** an independent, model-run test of the fix of [F1916](F1916-branch-escapes-exclusion.md).

**Symptom.** A backup with the first 30% of an excluded diary was read by an accepted `next-byte` turn.

**Cause.** The test measured only how much of the excluded file a candidate has.

**Fix.** An exclusion stores one window of 32 letters and digits from each 64, at least 64 for a file and at most 16,384. A file is skipped if it has 32 of them, or one in half of its own runs of 64.
So an excerpt of 96 letters is found.

**What failed.** The first fix kept the 64 lowest hashes, and missed an excerpt of under an eighth of the file.

**Limit.** Above a million letters, the windows are further apart, and an excerpt must be longer in proportion. A quotation of under 2,000 letters in a file that is mostly other text is not found.

**Cost.** The state directory grows by up to a fifth of the excluded text, and 250 kB for one file.

**Since F2150.** Under [one rule](F2150-exclusion-misses-other-kinds.md), an excerpt of 60 letters is found at any size, and a quotation of 780 letters in any file. A shorter quotation stays open.

**Tests.** `test_exclusion_covers_an_earlier_and_shorter_copy` and `test_exclusion_covers_short_excerpts` in `tests/contributor/test_edited_copies.py`.
`test_exclusion_covers_a_short_quotation` in `tests/contributor/test_excluded_text_records.py` has an expected failure for 350 letters.
