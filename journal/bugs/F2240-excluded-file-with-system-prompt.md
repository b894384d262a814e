# F2240: an excluded file with a shared system prompt skipped every conversation (partly fixed)

**Found by** an independent, model-run test of the fixes of [F2155](F2155-excluded-unusable-text.md) and [F2197](F2197-excluded-file-with-other-suffix.md), which caused it. No release had it.

**Symptom.** `contribute` skipped all 200 conversations. The excluded file was a `.jsonl` that was truncated before the role of a system message, or a server's log.

**Cause.** Invalid JSON lines and other formats store all their text, and a conversation is skipped if its system prompt repeats excluded text.

**Fix.** A string of an invalid line is omitted if it is a prefix of a valid record's system prompt in that file.

**Cost.** An excluded file with invalid lines is parsed twice.

**Still open.** The prompt counts in another format, such as a log or a script, and in a truncated record if no valid record has it. The skipped conversations are listed. Three fixes were rejected by reading, because each leaks:

- Accepting a system prompt that over 16 conversations share publishes an excluded document that is such a prompt.
- Removing the text after `system:` lets a copy of a log that is mostly that prompt escape.
- Undoing F2197 publishes the copies of excluded backups.

Separate fingerprints for such prompts, which only the comparison of system prompts ignores, were not tried.

**Tests.** `test_record_that_is_truncated_before_its_role` in `tests/contributor/test_exclusion_contents.py`. `test_system_prompt_in_an_excluded_log_does_not_count` is expected to fail.

**Regression.** An independent, model-run test found that this fix also removed a complete user message that another record had as its prompt, so its copy was trained on.
Only a message that ends before its role is removed now (`test_user_message_of_a_truncated_record_counts_although_it_is_a_prompt`). A truncation inside a character still counts the prompt.
