# F2243: one JSON object with many system prompts took quadratic time

**Found by** an independent, model-run test of the fix of [F2211](F2211-formatted-system-prompt.md), which caused it. No release had it.

**Symptom.** With 40,000 conversations in `{"chats": [...]}`, `review` did not start in 150 s.

**Cause.** The file is one record, whose strings were all searched for each system message.

**Fix.** They are searched for its 16 most frequent different prompts.

**Cost.** A rarer prompt counts as excluded text if another field of that record repeats it.

**Test.** `test_record_is_searched_for_a_bounded_number_of_prompts` in `tests/contributor/test_exclusion_contents.py`.
