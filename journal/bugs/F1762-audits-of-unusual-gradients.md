# F1762: audits failed for ever with sparse gradients, reentrant checkpointing or LeViT

**Found by** independent, model-run tests of upgrades from 0.3.0 and of photo models.

**Symptom.** After the upgrade, the gate accepted turns, each audit raised, nobody was paid, and the chain stopped at `max_audit_backlog`.

**Cause.** The secret gradient and the metric called `torch.autograd.grad` for several batches in evaluation mode, and expected dense results. Training calls `backward` in training mode.
Reentrant checkpointing refuses the former, and LeViT caches a tensor with its graph until the next `train()`.

**Fix.** Both use `tasks/training/gradients.py`, which resets the mode before each batch, calls `backward`, and converts sparse gradients. If evaluation mode has no backward pass, it uses training mode.
The preconditioned optimizers accept sparse gradients too. No rule or stored data changes, so upgraded validators audit the waiting turns.

**Sweep.** With random weights and all layers trainable, 29 image architectures of transformers and 84 families of timm passed a training step, the secret gradient and the metric.
That found one more [model that could not be built](F1763-timm-swin-on-meta-device.md). The sweep's own setup failed for 8 others, and the import refuses 4 with an error. It ran no gate, and no model for chat or speech.

**Cost.** A model of the last kind runs each batch twice, and its dropout adds noise to the gradient.

**Test.** `validation/test_unusual_gradients.py`.
