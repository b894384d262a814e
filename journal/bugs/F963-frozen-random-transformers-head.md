# F963: a distilled transformers model kept a frozen, random output layer

**Found by** an independent, model-run test of the clients.

**How it showed.** With `trainable_modules`, SwiftFormer's `head` was initialized anew and never trained.

**Cause.** The fix of [F828](F828-frozen-random-head.md) covered only timm.

**Fix.** `network init` also sets the other new head of a transformers model to zero. In the same case, `head` now has the norm 0, and the turn is accepted.

**Cost.** Existing networks keep their random layer. The effect on accuracy was not measured.

**Test.** `test_frozen_transformers_head_adds_no_random_logits` in `tests/tasks/test_distilled_backbones.py`.
