# F966: an evaluation could use values of the previously evaluated weights

**Found by** a developer, while reading LeViT for [F965](F965-deit-and-levit-not-imported.md).

**How it showed.** A runner that had evaluated a parent gave other logits for its child than a new runner: 203 instead of 546 for one class of a random LeViT.
It was shown in one process, with transformers. timm, which could already be imported, was not run.

**Cause.** In evaluation mode, LeViT caches its attention biases until `train` is called. The runner binds other weights to one model, and called only `eval`.

**Fix.** The runner calls `train` and then `eval` for each set of weights.

**Cost.** One more pass over the modules for each evaluation. A task's own cache must likewise be cleared by `train`.

**Test.** `test_evaluation_does_not_depend_on_previous_weights` in `tests/tasks/test_distilled_backbones.py`.
