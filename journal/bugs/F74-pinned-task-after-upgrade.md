# F74: the upgrade from 0.1.0 stopped a network whose pinned task needed an edit

**Found by** an independent, model-run test of upgrades and archives (the reproduction `pinned_task_cannot_upgrade`).

**Symptom.** The unchanged file failed to import `MatchedDataTask`, and the edited one failed the pin. A helper named
`augment_batch` crashed `contribute`.

**Cause.** A pinned task is stored data, but was treated as a program that its author can edit. Names were removed, new
protocols were detected by method name, and three kinds of model became refusals.

**Fix.** The three removed names exist again. For a custom task of format 1, `tasks/format1_task.py` exposes only the
members that 0.1.0 used, and those inherited from a built-in task. Its model is not refused for shared memory, writes
during evaluation or changed frozen parameters. Evaluation binds a copy of the weights, so a write cannot alter a
version.

**Rejected.** A command that changes the pin: it needs a new rule and event, every contributor would have to trust a new
file, and the network would stand until then. Checking a method's signature: a helper can match it and mean something
else.

**Cost.** One copy of the weights per evaluation on such networks. They cannot use newer abilities such as
`min_example_count`. As in 0.1.0, their tensors with shared memory train separately, and changes of frozen parameters
are lost. Methods of a dataset are still detected by name.

**Test.** `tests/tasks/test_format1_task.py`.

## Follow-up: a model without submodules that returns its losses

**Found by** an independent, model-run attempt to break this fix (the reproduction
`pinned_model_with_own_loss_cannot_upgrade`).

**Symptom and cause.** The upgraded network took no turn. The gate needs a module in whose output the loss is nonlinear,
and this model has only parameters.

**Fix.** For a task of format 1 without such a module, the outputs are the results of the operations that apply its last
parameter to data (`validation/parameter_hook.py`). In the test, they equal the logits and gradients of a module.

**Rejected,** by reading the score's code: using the losses as outputs. Their curvature is zero, so no turn would earn
more than the minimum.

**Cost.** A Python call for each operation in such a task's evaluation, not measured.

**Test.** `tests/validation/test_outputs.py`.

## Follow-up: losses without a gradient

**Symptom and cause.** A pinned task that detaches its losses, computes them in NumPy or returns an error rate took no turn, because the gate differentiates them.

**Fix.** For a task of format 1, the recorder next tries the losses with `detach` bypassed, and then the training loss, which such a task needs in order to train.
Harm is still measured with `compute_losses`. If nothing has a gradient, as when the losses depend on `model.training`, each loss counts as half a squared error.

**Measured** offline, with calibrations by 0.1.0 of the tests' cluster task, and 40 honest turns per chain, half of them skewed. The method was chosen on seed 0.
These are seeds 2 to 4, of which 0.1.0 calibrated the error rate on only one:

| Measured loss | Gradient from | Accepted | Inconclusive | Refused | Mean credits |
|---|---|---|---|---|---|
| Cross-entropy | Itself, as a control | 114 | 5 | 1 | 11.5 |
| The same without a gradient | The training loss | 114 | 5 | 1 | 11.5 |
| | Nothing | 61 | 44 | 15 | 6.0 |
| Error rate | The training loss | 37 | 3 | 0 | 13.5 |
| | Nothing | 20 | 19 | 1 | 0.8 |

`noise` and `sign-flip` earned at most 0.3 on average in each row.

**Failed first.** Six ways to derive the outputs from the losses alone refused 8 to 16 of 40 honest turns with the cross-entropy, against 1. They cannot tell overshoot from damage, so they are the last resort.

**Cost.** Two forward passes per evaluation of such a task.

**Test.** `tests/validation/test_outputs.py`; the case `no-gradient` was an expected failure.

## Follow-up: TorchScript, `vmap` and `torch.compile`

**Found by** an independent, model-run test of upgrades (the reproduction `scripted_module_cannot_upgrade`). The compiled case showed while fixing it.

**Symptom and cause.** Validators failed their self-test for ever. A TorchScript module refuses `register_forward_hook`, `vmap` refuses `requires_grad_`, and compiled code ignores a new hook.

**Fix.** The recorder registers with the method of `nn.Module`, adds a differentiable zero inside `vmap`, and runs compiled code eagerly. The reproduction passes with a
scripted layer, a scripted model and `vmap`.

**Cost.** Validators gain nothing from `torch.compile`. A scripted model that returns its own losses is judged by the losses alone.

**Test.** `tests/validation/test_outputs.py`.

**Removed tests.** Commit 24dfd0a6 ("Test the new gate") removed `test_outputs.py`.
