# F421: a write through NumPy altered the evaluated version

**Found by** a model-run review of the journal (promise K25), and reproduced in a test.

**Symptom.** A model that called `weight.numpy().fill(0)` during evaluation was not refused. The parameters are views of the evaluated weights, so those changed.

**Cause.** The guard sees only torch's operators.

**Fix.** Torch obtains the array for NumPy with `detach`, and DLPack requires it. Under the guard, that first moves the parameter to a copy. The write then acts
as in plain PyTorch, and the version is unchanged. Writes by torch are refused as before.

**Failed first.** Refusing the model if the copy had changed. An independent, model-run attempt to break the fix showed that a clamp then passed `network init`, and stopped the chain when it first took effect.

**Rejected.** A hash before and after: the version is already damaged by then. Overriding `numpy` in a `TorchFunctionMode`: such a mode changes the code path of `nn.TransformerEncoder`.

**Cost.** One copy per evaluation of each parameter that the model detaches. Four built-in tasks were checked, and copy none.
A write through a raw pointer is still not seen.

**Test.** `test_write_through_an_array_acts_as_in_pytorch_and_spares_the_weights` in `tests/tasks/test_plain_pytorch.py`.

**Removed tests.** Commit 81908ab9 ("Apply the design review's names") removed
`test_write_through_an_array_acts_as_in_pytorch_and_spares_the_weights`.
