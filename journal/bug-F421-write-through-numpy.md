# F421: a write through NumPy altered the evaluated version

**Found by** a model-run review of the journal (promise K25), and reproduced in a test.

**Symptom.** A model that called `weight.numpy().fill(0)` during evaluation was not refused. The parameters are views of the evaluated weights, so those changed.

**Cause.** The guard sees only torch's operators.

**Fix.** Torch obtains the array for NumPy with `detach`, and DLPack requires it. Under the guard, that returns a view of a copy of the parameter. If the copy
differs after the batch, the model is refused.

**Rejected.** A hash before and after: the version is already damaged by then. Overriding `numpy` in a `TorchFunctionMode`: such a mode changes the code path of `nn.TransformerEncoder`.

**Cost.** One copy per evaluation, and one comparison per batch, of each parameter that the model detaches. Four built-in tasks were checked, and copy none.
A write through a raw pointer is still not seen.

**Test.** Five more cases of `test_write_during_evaluation_is_refused_before_it_alters_the_weights`.
