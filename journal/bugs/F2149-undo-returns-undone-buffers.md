# F2149: a second undo brought back the buffers of the first undone turn

**Found by** reading, in an independent, model-run check of a record of clients' requests, at 922eb0e7. A unit test confirmed it. Release 0.4.0 has the same code.

**Symptom.** After the undos of two consecutive turns, the older one first, the model had the older turn's buffers again, such as its BatchNorm
statistics, until the next turn replaced them.

**Cause.** An undo returns a buffer to the turn's parent, even if that is undone.

**Fix.** It returns to the nearest ancestor that is not.

**Cost.** If a buffer returns, the validator reads the later versions' records, and the weights of one more version.

**Test.** `validation/test_undo.py::test_buffer_does_not_return_to_an_undone_parent`
