# F603: `network init` refused a usable text network

**Found by** an independent, model-run test of the clients (the reproduction `default_text_network_refused`).

**How it showed.** With default settings and 384 kB of text, `init` said that the gate would refuse 5 of 5 honest turns. On the same network from 6b06b76, it accepted 8 of 8.

**Cause.** The trial turns of [F32](F32-new-network-refuses-every-turn.md) train on `training_data`, on which version 0 had just run 15 epochs. More of the same raises the secret loss, and contributors' examples do not.

**Fix.** If the trial fails after more than one epoch, it is repeated with the secret examples that the gate never reads. Each of those turns is a child of version 0, and is discarded.
The reproduction then initialized, and its gate accepted 8 of 8 turns.

**Rejected by reasoning.** Holding examples out of the initial training would make every version 0 worse, for a rare case.

**Cost.** Up to 16 more turns after a failure. With few secret examples those turns are shorter than a contributor's, and a warning says so: a version 0 that fails only on long turns can then pass.

**Test.** `tests/operator/test_trial_turns.py`.
