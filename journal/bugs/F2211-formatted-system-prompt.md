# F2211: excluding a record with a formatted `text` skipped all with its system prompt

**Found by** an independent, model-run test of the clients. The fix of [F2178](F2178-unanswered-prompt-escapes-exclusion.md) caused it. No release had it.

**Symptom.** Each record had `messages`, and the same conversation as `text`. One exclusion skipped the other conversations.

**Cause.** Every other string of a record stores windows, and `text` repeats the system prompt.

**Fix.** The system prompt is removed from those strings.

**Cost.** None.

**Test.** `test_system_prompt_in_a_formatted_field_does_not_count` in `tests/contributor/test_exclusion_contents.py`.
