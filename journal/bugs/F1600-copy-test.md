# F1600 and F1601: two gaps of the gate's test for copies

**Found by** three reproductions of earlier bugs, at bb5b99fd ([final runs](../final-runs.md)). Both had been fixed before, and returned when their tests were deleted. No credit moved wrongly in any of them.
Each ran once, without its control, so the causes come from reading the code.

## F1600: a validator may know only 4 of the last 32 deltas

| Case | Result |
|---|---|
| Half of a delta that is 10 to 18 versions old, as the first job of a restarted validator | 2 of 3 were accepted, and earned nothing |
| The mean of the last 8 versions, after a revert of 260 | Accepted, and earned nothing |

**Cause.** `GateRunner.sample_ancestors` rebuilds only the newest 5 versions, and takes older ones only from memory. That keeps a takeover of the gates short.
The audit's history of deltas is on disk and complete, which is why the copies were not paid. The second case has another possible cause: a delta that clearly helps is refused only above a cosine of 0.95.

**Fix.** A validator samples all 33 versions before its first poll, and each new one while it follows the head, so a takeover waits for nothing (`validator/copies.py`).
A change of the evaluation's precision no longer discards the samples.

**Cost.** A start, a rotation of the secret dataset and a deep revert each replay 33 versions instead of 5. After a revert, they can come from the archive ([F860](F860-slow-archive.md)).

**Test.** `test_new_validator_refuses_a_copy_of_an_older_version` in `tests/validator/test_gate_memory.py`.

## F1601: honest turns count as copies after the rate is lowered 100-fold

With AdamW, 7 of the 12 honest turns after `set-recipe learning_rate=0.00003` were refused as `copied_delta`. A refusal is free, but repeated ones defer the account.

**Cause.** At so low a rate, consecutive deltas follow the same gradient. The limit on their cosine follows the median of the last 32 versions, which had the old rate.

**Fix.** Deltas more than four times as large as the new one do not count for that median. Until four others exist, the limit is 0.95. The reproduction then refused 0 of 12.
The norm was preferred to the recipe's revision, because steering also lowers the rate.

**Cost.** A padded copy at less than a quarter of the usual norm needs a cosine of 0.95 to be refused. Honest deltas above 0.95 are still refused until the gate relents.

**Test.** `tests/validation/test_recent_copies.py`.
