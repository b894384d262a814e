# F1706: a write in `train()` or `eval()` forfeited every honest turn

**Found by** an independent, model-run test of a turn's life.

**How it showed.** A custom model applied a max-norm constraint in `train(mode)`. After version 1, nine stock turns in a row were rejected with `hash_mismatch`.

**Cause.** The runner switched the mode before its guard against writes started, so the write changed the validator's cached parent. The gate then blamed the author.

**Fix.** The guard covers the switch. A model that overrides `train` or `eval` is evaluated on a copy of its trainable weights, so such a task works. A write to a frozen parameter is refused.
Independently, a gate repeats a check that would forfeit, and then hashes the parent. A challenge hashes the parent and the child. Damaged weights are downloaded again, and the job is repeated.

**What failed.** Allowing the write only during the first switch: gradients switch the mode again in each batch, so `init` refused the task, and a running network would have had no audits.

**Result.** The reproduction reached version 20 without a rejection.

**Cost.** One copy of the trainable weights for each evaluation of such a model. A rejected submission is checked twice. The time was not measured.

**Tests.** `tests/tasks/test_mode_switch_writes.py` and `tests/validator/test_unverified_forfeits.py`.
