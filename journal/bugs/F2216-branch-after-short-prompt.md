# F2216: a branch of an excluded conversation was trained on after a short prompt

**Found by** an independent, model-run test of the clients.

**Symptom.** The branch shared a prompt of 26 characters and a private reply of about 200, and an accepted turn used it.

**Cause.** Shared first messages are not searched for excluded text, and made a branch only from 32 characters of prompts or 256 in all.

**Fix.** One shared message of 60 letters, the length of a quotation, makes a branch too.

**Limit.** Two conversations that share only a prompt of under 32 characters are still no branches.

**Cost.** A greeting of that length skips the conversations that share it with an excluded one, unless more than 16 continue it differently ([F1979](F1979-saved-prompt-excludes-all.md)).

**Test.** `test_branch_after_a_short_prompt_is_excluded` in `tests/contributor/test_exclusion_contents.py`.
