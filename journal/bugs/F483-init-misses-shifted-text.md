# F483: `init` accepted secret text that was shifted training text

**Found by** the developer who fixed [F58](F58-used-secret-examples.md), as a lead. The test below reproduced it.

**How it showed.** `secret_data` was a part of `training_data` with one new first line, and the checks of `init` passed. Version 0
would have trained on the validators' examples.

**Cause.** `init` compared ids, which an insertion changes. For a task without ids, it compared only whole datasets.

**Fix.** `init`, its dry run and `recalibrate` apply the estimate of `rotate-secret` to both kinds, and refuse above 1%.

**Cost.** One pass over the text, or up to 4,096 single loads of each dataset. The limits of F58 apply.

**Tests.** In `tests/operator/test_used_examples.py`: `test_init_refuses_secret_text_that_is_shifted_training_text` and
`test_overlap_of_datasets_without_ids_is_refused`.
