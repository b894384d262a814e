# F1979: excluding one conversation excluded all with the same saved prompt

**Found by** an independent, model-run test of the fix of F1916, which had introduced it.

**How it showed.** 300 conversations began with "Please act as my travel assistant." Excluding one in `review` excluded them all.

**Cause.** Any two conversations that shared 32 characters of prompts counted as branches.

**Fix.** If DATA continues an excluded opening with more than 16 different pairs of messages, it is a saved prompt, and a branch must share those two messages too.
Regenerated replies without a further message do not count towards the 16. That number is a judgment.

**Limit.** Such an opening is trained on through the other conversations, as in 0.4.0. The review page lists them. Up to 16 of them are still excluded together.

**Cost.** Such a dataset is read twice for each load.

**Test.** `test_exclusion_spares_other_uses_of_a_saved_prompt` in `tests/contributor/test_changing_text.py`.
