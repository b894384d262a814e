# F1942: `network init` crashed on recordings with a small vocabulary

**Found by** an independent, model-run test of the tutorial, with whisper-tiny and the Free Spoken Digit Dataset.

**Symptom.** After six minutes, `init` ended with `linalg.eigh: The algorithm failed to converge`, and again when it was repeated. A contributor's
turn runs the same code.

**Cause.** Muon clips the 64 largest singular values of a large matrix, and keeps their vectors from step to step. With ten distinct transcripts, a
gradient has a rank of about 10. The other vectors shrank in each step, until the Gram matrix had entries from 1 to 1e-43.

**Fix.** The decomposition runs in float64, like the other two in training.

**Cost.** One decomposition of 64 or 128 rows in float64 for each such matrix and step. It was not timed.

**Test.** `tasks/test_low_rank_gradients.py`.
