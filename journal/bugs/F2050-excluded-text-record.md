# F2050: excluding a text record made its hidden duplicate train

**Found by** an independent, model-run test of the fix of [F1941](F1941-duplicates-called-used.md).

**Symptom.** Two `{"text": ...}` records had one note with different line breaks. `review` showed the first. After its exclusion, an accepted turn trained on the second.

**Cause.** The search for duplicates ignores whitespace, but the exclusion of a record stored only its exact lines and tokens. Only whole files stored windows, and only they were searched for them.

**Fix.** Text records store windows and are searched like files, so a record also covers a file, and the reverse.

**Limit.** A [short quotation](F1937-shorter-copy-of-excluded-text.md) in a longer text is still not found, even if it was hidden as a duplicate. Exclusions of records by 0.4.0 have no windows.

**Cost.** For 5,000 records of 640 bytes, the windows took 56 µs and 7 kB each. Only the page and an exclusion collect them. With an exclusion, each load parses the records twice, and searches each for 71 µs.
Records that are mostly one template are now excluded together, [like such files](F2052-long-shared-footer.md).

**Since F2150.** Conversations are covered too, under [one rule](F2150-exclusion-misses-other-kinds.md), which stores less and parses each record once.

**Test.** `test_exclusion_covers_a_wrapped_copy` in `tests/contributor/test_excluded_text_records.py`. All 18 cases failed before.
