# F2192: excluding a truncated JSON file skipped all conversations with its system prompt

**Found by** an independent, model-run test of the fix of F2155, which caused it. No release had it.

**Symptom.** 0 of 200 conversations were usable. With a complete file, all were.

**Cause.** A file that cannot be parsed stored the windows of all its bytes.

**Fix.** A regular expression first removes each system field, and each string of content next to the role `system` or `developer`.

**Limit.** In such a file, a system prompt that is a list of parts, or that another key separates from its role, still counts.

**Cost.** None.

**Test.** `test_system_prompt_of_a_truncated_file_does_not_count` in `tests/contributor/test_exclusion_contents.py`.
