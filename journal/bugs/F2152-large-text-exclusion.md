# F2152: excluding 100,000 text records made every turn expire

**Found by** an independent, model-run test of the fix of [F2050](F2050-excluded-text-record.md).

**Symptom.** The selection file grew to 105 MB, and `contribute` to 4.2 GB. Both turns expired. 0.4.0 had both accepted, with 0.5 GB.

**Cause.** Each record stored at least 64 windows as separate ids, which each check decoded, joined and sorted.

**Fix.** Under [one rule](F2150-exclusion-misses-other-kinds.md), a short record has few windows, and an exclusion keeps all of them in one packed array, apart from its ids.

**Test.** `test_many_excluded_records_stay_small` in `tests/contributor/test_exclusion_rule.py`.
