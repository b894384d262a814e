# F1960: after a revert, honest turns of other accounts were refused as copies

**Found by** an independent, model-run test of the fix of [F1711](F1711-undone-delta-returns.md), which caused it. No release had it.

**Symptom.** After a revert to version 1, the gate refused stock clients with new data as `copied_delta`: 5 times in a row on `synthetic-images`, and 11 times on the manual's regression task.

**Cause.** The limit followed the cosines among accepted versions, which have different parents. Children of one parent follow the same gradient, most of all early in a chain, so an honest turn on a restored parent resembles the undone one.

**Fix.** Before it refuses such a delta, the gate trains one honest turn of `step_count` steps on the same parent, with secret examples. Each limit rises to the cosine whose cotangent is 2.5 times that turn's.
So a limit stays below 1, and it changes little where honest deltas are nearly orthogonal. If that training fails, the earlier limits apply.
Earlier refused submissions would have been a free baseline, but a copier chooses them.

**Result.** Refusals of honest turns after the revert, one run each: 0 of 7 on `synthetic-images`, 1 of 9 on the regression task, and 0 of 7 on a linear model. The counts include up to 2 turns still in training.

**Cost.** The first suspected copy of a parent delays its gate by one turn of training on the validator, and anybody can cause that once anything is undone. If it exceeds `gate_timeout_ms`, the turn is voided at no cost.
The validator keeps one more delta in memory. Where honest siblings resemble each other, a padded copy passes sooner. F1711's table was not measured again.

**Test.** `test_honest_sibling_of_an_undone_turn_is_accepted` in `tests/validator/test_undone_copies.py`.
