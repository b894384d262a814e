# Version 0 of a pretrained model

`init` trained every model on the operator's examples until it overfitted. [One chain](preconditioned-recipe.md) had ended 2.7 points higher from a fitted
output layer alone. These chains follow the method of [trained-layers.md](trained-layers.md), with one seed each.

| Workload | Version 0 | Its test loss | After 24 turns |
|---|---|---|---|
| CIFAR-100, 3 blocks | **A fitted output layer** | 1.834 (53.5%) | 1.444 (62.8%) |
| | That, and then the blocks trained | 1.882 (56.5%) | 1.548 (62.0%) |
| Chat, 3 blocks | The checkpoint | 3.713 | 3.200 |
| | **Trained** | 2.405 | 2.106 |
| Speech, 2 blocks | The checkpoint | 2.459 | 0.203 |
| | **Trained** | 0.0184 | 0.0155 |

So a classifier gets only its output layer, and chat and speech are trained. The checkpoints' chains also suffered from too high an initial rate, so the true gap is smaller.

- The layer is a logistic regression on centered features. Its penalty falls by factors of 4 until the secret loss rises.
- The penalty pulls toward the checkpoint's own layer if that beats a uniform prediction. Otherwise 256 examples would overwrite a trained classifier.
- A new layer is then halved for a preconditioned recipe. While that recipe was tuned, a factor of 0.4 ended 0.8 to 1.3 points higher on CIFAR-100.
  It raises version 0's loss, but keeps its accuracy, so compare exports with version 0 by accuracy.
- With more than 4,096 examples, the other layers are trained too, as before. That threshold is a guess: only 1,024 examples were measured.
- Training first stopped after two epochs by default. Without that limit, Whisper-Tiny's secret loss still fell after seven, and I stopped the run after 10 minutes.
  That run used the reported speech data, and only its duration prompted the limit. The chains above had no such limit.

## A fitted head under a fixed rate (F1490)

The small run of `scenarios/real/fine-tuning.toml` refused 10 of 10 honest turns. We first suspected a flaky gate. That was wrong: the
failure was repeatable, and the turns were harmful. The built-in presets use Muon at a fixed 0.002, tuned for a version 0 that the same recipe trained.
Version 0 had become a head fitted on frozen features, which such steps destroy. One run each, from a random checkpoint and a test loss of 1.87:

| Version 0; recipe | Refused | Test loss after four versions |
|---|---|---|
| Fitted head; default Muon at 0.002 | 10 of 10 | No version |
| Fitted head; Muon at 0.01 | 10 of 10 | No version |
| Fitted head; Muon at 0.001 | 6 of 10 | 2.75 |
| Fitted head; Muon at 0.0001 | 0 of 4 | 1.89 |
| Fitted head; AdamW at the rate searched before the fit | 10 of 10 | No version |
| **Trained by the recipe;** default Muon | 0 of 4 | Not recorded |

The head is now fitted only for a preconditioned recipe, whose rate is measured on version 0 and then steered. Every other recipe trains
version 0 itself, as in the last release. Searching a rate after the fit would also have replaced rates that tasks have tuned.

The third row shows [F1491](bugs/F1491-harmful-fixed-rate.md): with a rate far too high, the gate accepted four turns that raised the test loss by 47%.

## Muon, until the loss stops falling (F1191)

Two epochs left Whisper at 24% word errors. We blamed that limit, and then the initial rate. **The cause was the optimizer:** a preconditioned recipe takes one step of a fixed share of the
loss per 48 examples, which suits one pass in a chain, but not training from a poor start. Version 0 of such a recipe is now trained by Muon, at a rate from the usual search, without a limit on epochs.
It needs no metric and no rate of its own, so two phases are gone. With `epsilon`, it is no longer trained privately; a fitted output layer never was.

These are single runs on [Arabic Speech Commands](pooled-comparison.md#with-the-final-defaults), which is reported data. **The choice of Muon was made on it,** with seed 0 and checked on `mlp`. No constant was tuned.

| Version 0 | Epochs | Secret loss | Test loss; word errors |
|---|---|---|---|
| `whitened-muon`, as before | 2 | 0.32 | |
| The same without the limit | 20, still falling | 0.047 | 0.088; 9.9 |
| The same with a steered rate | 12 | 0.041 | 0.074; 7.7 |
| Muon at 0.001, batches of 8 | 1; 3 | 0.039; 0.039 | 0.071; 7.0 |
| Muon at 0.002, batches of 32 | 1 | 0.037 | 0.076; 8.2 |
| **Muon at the searched rate,** seed 1 | 4 | 0.025 | 0.077; 6.8 |

With the steered rate, the scenario's time limit ended version 0 after five epochs, at 14.6 word errors, and 45 turns reached only 7.9, against 5.3 for the operator alone.

| `mlp` with `whitened-muon` turns, seeds 11 and 12 | Version 0 | Export after 40 turns |
|---|---|---|
| Version 0 by `whitened-muon` | 0.562, 0.571 | 0.448, 0.447 |
| With a steered rate | 0.545, 0.573 | 0.463, 0.456 |
| **By Muon** | 0.476, 0.484 | 0.415, 0.401 |
