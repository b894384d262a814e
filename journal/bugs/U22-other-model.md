# U22 and U27: version 0 was not the operator's checkpoint

**Found by** a model-run review that started networks from checkpoints as their libraries save them.

| Case | Before | Now |
|---|---|---|
| `class_names` in another order than the checkpoint's | Rows kept by index: accuracy 34% instead of 100% | Rows follow the names. Unknown classes get new rows. |
| The same, without names in the checkpoint: presets, custom classifiers, most timm models | The same | Refused if another order is far more accurate on `training_data` |
| CLIP or SigLIP file of which no tensor loads | Random weights. The guard tested `base_model_prefix`, which their tensors lack. | Only the classifier and the normalization before it may be missing. |
| timm file with missing tensors, and another class count | Random weights, because timm then loads without `strict` | Loaded with its own class count first |
| MobileViT, whose processor flips to BGR | Trained on swapped channels | The first filters are reordered, so the network and its export take RGB. |
| Custom task whose `create_model` has other attention heads or activations than config.json | Loaded, because the shapes match | Refused |
| Custom task, with a file or directory of `save_pretrained` | Refused, because transformers saves older tensor names | Loaded through `from_pretrained`, also into a wrapper or under LoRA |
| A peft adapter beside the model | `KeyError` | Refused with both remedies. Merging it could apply it twice. |

**Cause.** The import rebuilt the model from parts, and nothing compared the result with the original.

**Fix.** `network init` runs both on 8 training examples, and refuses a difference above 0.0001 of the largest output.

**Decisions.**

- Both models get the same central square. The library's own crop, often 87.5% of that square, would make every comparison fail, and
  using it would change the photos' ids. The export carries the network's crop.
- The test of the class order selects an order on half of its sample, and measures it on the other half. With many classes, an order fitted
  to all examples is accurate by chance. It must close half of the gap to 100%, so a weak model without names still passes.
- A custom task's preprocessing is its own code, so no processor can check it. Its losses are compared instead, with the `forward` of each
  loaded module replaced by the library's. Passing the library's model to the task would lose its hooks and its new layers.

**False refusals.** The import ran on the default configuration of each image classifier of transformers 5.27 below 100M parameters, and on
DINOv2-Small and two real ResNets, at the model's size and at 128 pixels. The comparison refused two. Swin V2 at 128 pixels really differs,
by 0.29. A random MobileViT had logits near 1e-39, so the tolerance now has a floor.

**Also fixed.** The exported adapter names its base, the exported directory follows the umask (U29), and the distilgpt2 example reports a
missing tokenizer, for which transformers returns an empty one.

**Tests.** `tests/tasks/test_checkpoint_fidelity.py`.
