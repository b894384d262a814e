# F2149: a second undo brought back the buffers of the first undone turn

**Found by** reading, in an independent, model-run check of a record of clients' requests, at 922eb0e7. A unit test confirmed it. Release 0.4.0 has the same code.

**Symptom.** After the undos of two consecutive turns, the older one first, the model had the older turn's buffers again, such as its BatchNorm
statistics, until the next turn replaced them.

**Cause.** An undo returns a buffer to the turn's parent, even if that is undone.

**Fix.** It returns to the newest turn that the head's lineage has and has not undone. The first fix only counted version numbers down, and an independent, model-run test showed
on real processes that an inverse or a restore between the two turns, or a retracted inverse, misled it.

**Cost.** If a buffer returns, the validator reads the later versions' records, and the weights of one more version.

**Test.** `validation/test_undo.py::test_buffer_returns_to_the_newest_kept_turn`
