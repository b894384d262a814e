# F1763, photos: validators and contributors could not build timm's Swin

**Found by** an independent, model-run test of photo models. ConViT, the hybrid ViTs and ViTamin failed too.

**Symptom.** After the upgrade from 0.3.0, each process ended with "Cannot copy out of meta tensor".

**Cause.** To save memory, a pretrained model's parameters are registered on the meta device. Swin creates a mask on a parameter's device, and others run a forward pass in `__init__`.

**Fix.** `create_without_values` builds the model again with values if the first attempt raises, or leaves another tensor on the meta device. Training, validation and export share it.
A sweep then found that Sequencer still failed, because `nn.LSTM` holds weak references to its parameters. Such a model gets values too.

**Cost.** Such a model briefly needs memory for all its parameters, as in 0.3.0.

**Test.** `tasks/test_derived_tensors.py`. Its test of the real Swin runs in `make test-timm`.
