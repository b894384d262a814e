# F2151: records with only a part of an excluded text were trained on

**Found by** an independent, model-run test of the fix of [F2050](F2050-excluded-text-record.md).

**Symptom.** `review` hid 40 passages of a journal of 3 MB as duplicates. After the journal's exclusion, a turn trained on 39. With a journal of 50 kB and sentences of about 70 letters, it trained on 19.

**Cause.** An exclusion stored at most 16,384 windows, and at best one for each 64 letters. A duplicate is hidden from 64 letters.

**Fix.** Under [one rule](F2150-exclusion-misses-other-kinds.md), the density is fixed, and each excerpt of 60 letters is found.

**Cost.** The state directory grows by two thirds of a byte for each excluded letter, without a limit.

**Test.** `test_rule_holds_for_each_size` in `tests/contributor/test_exclusion_rule.py`.
