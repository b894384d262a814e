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
- Training stops after two epochs by default. Without that limit, Whisper-Tiny's secret loss still fell after seven, and I stopped the run after 10 minutes.
  That run used the reported speech data, and only its duration prompted the limit. The chains above had no such limit.
