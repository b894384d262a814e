# F428: the refusal of LoRA named another cause

**Found by** an independent, model-run test of pretrained models.

**Symptom.** With `lora_rank`, MobileNet v1 and v2 of transformers were said not to support the `image_size`, and BiT to have no convolutional layer.

**Cause.** The only trial pass ran after the adapters were added. MobileNet reads `stride` from the layer that peft wraps, and BiT has only subclasses of `nn.Conv2d`.

**Fix.** One pass runs before the adapters and one after, and both messages name the real cause. The refusals stay: an exported adapter must load with plain peft.

**Cost.** One more forward pass in `network init`.

**Test.** `test_model_without_support_for_adapters_names_that_cause` in `tests/tasks/test_backbones.py`.
