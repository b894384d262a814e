# F2153: one exclusion skipped all short records with the same header

**Found by** an independent, model-run test of the fix of [F2050](F2050-excluded-text-record.md).

**Symptom.** 400 notes shared a header of 38 letters, a quarter of each. After the exclusion of one other, none was usable.

**Cause.** The share was counted in blocks of 64 letters, so one window was half of a text of up to 159 letters.

**Fix.** The [new rule](F2150-exclusion-misses-other-kinds.md) counts the letters that the matches cover.

**Test.** `test_rule_holds_for_each_size` in `tests/contributor/test_exclusion_rule.py`.
