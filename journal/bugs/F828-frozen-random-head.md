# F828: a distilled model kept a frozen, random output layer

**Found by** a model-run review, and reproduced with timm's DeiT, LeViT, EfficientFormer and RepViT.

**How it showed.** With `lora_rank` or `trainable_modules`, only `head_dist` was trained in full. `head` was initialized anew and frozen, so half of each logit was a random projection.

**Cause.** The output layer is taken to be the last dense layer. A distilled model averages two.

**Fix.** `network init` sets the other new head to zero, so only trained parameters make the logits. Training it too would change which tensors a released client trains.

**Cost.** Existing networks keep their random layer. The effect on accuracy was not measured, because no pretrained distilled model was available.

**Test.** `tests/tasks/test_distilled_backbones.py`, which needs timm. Its two cases with new classes fail without the fix.
