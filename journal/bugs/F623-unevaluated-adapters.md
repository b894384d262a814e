# F623: the export merged LoRA adapters that no validator had evaluated

**Found by** an independent, model-run test of the client, as a lead. A developer reproduced it in a test.

**Symptom.** timm's EVA-02 reads the weight of `qkv` without calling that layer, so its adapter has no effect on training or validation. A turn may still change each tensor by 1% of the
limit on its norm, and nothing repairs that. With noise in the adapters, the logits of `model export --model-directory` differed from the validated ones by 0.7.

**Cause.** Merging adds every adapter to its layer's weight.

**Fix.** The export runs one forward pass, and zeroes each adapter that it did not call. The network's tensors are unchanged, so this also protects existing networks.

**Cost.** Those layers still do not train. The plain weights file keeps the values, which have no effect in the task's model.

**Test.** `tests/tasks/test_backbones.py::test_export_omits_adapters_that_validators_never_evaluate`. Its EVA case needs timm.
