# F1746: `initial_training_seconds = 0` trained a checkpoint

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** `init` trained 2.6 epochs of `training_data` into the public weights, 24 times as much as with a limit of 1 s.

**Cause.** A limit of no steps selected the warm-up of six turns, which is meant for random weights. A classifier's output layer was fitted regardless of the limit.

**Fix.** With a checkpoint and a limit of 0, version 0 is the checkpoint. Random weights keep the warm-up, because limits that are calibrated on them do not fit later turns. The manual now says so.

**Cost.** With a limit of 0, a new output layer starts untrained. Two scenarios now state the six turns that they had.

**Test.** `operator/test_untrained_checkpoint.py`.
