# F1764: a contrastive loss failed every audit

**Found by** two independent, model-run tests, of turns and of administration.

**Symptom.** With `cross_entropy(queries @ keys.T, arange(n))`, each audit raised an error about sizes 32 and 128. All deposits stayed locked, and the chain stopped.

**Cause.** The calibration took the columns for classes if all its batches had equally many. Those batches had one size, and the gradient's batches another.

**Fix.** The calibration's first batch has the training size. If the column counts differ, the loss stays uncalibrated. A later batch with another count, as with dynamic padding, is left unchanged too.
`init` now runs an audit ([F1765](F1765-init-proves-nothing.md)).

**Cost.** Such a task's score includes a change in confidence, as for any loss without classes.

**Test.** The last two of `validation/test_unusual_gradients.py`.
