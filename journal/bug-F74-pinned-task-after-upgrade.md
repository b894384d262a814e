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

**Cost.** A Python call for each operation in such a task's evaluation, not measured. **Still open:** a pinned task whose
`compute_losses` has no gradient cannot be validated. An expected failure shows it.

**Test.** `tests/validation/test_outputs.py`.
