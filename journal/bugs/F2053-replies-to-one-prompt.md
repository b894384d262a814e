# F2053: excluding one conversation skips all other replies to its prompt (open)

**Found by** an independent, model-run test of the fix of F1938.

**Symptom.** 301 conversations had one prompt of 43 characters and different replies. After one exclusion, none was usable. They are listed. 0.4.0 used 300.

**Cause.** [F1979](F1979-saved-prompt-excludes-all.md) counts only conversations that continue after the differing message, so regenerated replies are branches in any number. The manual omitted that.

**What failed.** Counting last messages too fixes this case. But 20 regenerated replies to an excluded private prompt are then trained on, each with the whole prompt:
two cases of `test_exclusion_spares_other_uses_of_a_saved_prompt` failed. The two datasets differ only in their size, so the rule stays, and the manual states it.

**Test.** `test_exclusion_spares_many_replies_to_one_prompt` in `tests/contributor/test_excluded_text_records.py`, an expected failure.
