# What a version reveals about its examples

Every version and its parent are public. Whoever holds a candidate example can compute how much its loss
fell. `benchmarks/overlapped_chain.py` ranks up to 128 of a turn's examples against unused ones of the same
class or source, in every fourth turn. An AUC of 0.5 is chance. A calibrated attack would do better.
The second figure of a cell is for a stronger attack, which ranks by the change of the label's log-odds.

| Mean AUC, seeds 1 to 3 | Classification | Fine-tuning | Masked | Text |
|---|---|---|---|---|
| Released recipe, released defaults | 0.618; 0.617 | 0.644; 0.721 | 0.52 | |
| Released recipe, as tuned for the ideal relay | 0.579; 0.580 | 0.611; 0.641 | 0.52 | 0.77 |
| First Muon recipe, collections of 100 to 3,000 | 0.66 | 0.65 | 0.53 | 0.83 |
| Only its turns of at most 128 | 0.65 | 0.68 | 0.53 | 0.98 |
| **Current recipe**, collections of 100 to 3,000 | 0.614; 0.618 | 0.611; 0.631 | 0.54 | Unchanged |
| Only its turns of at most 128 | 0.621; 0.632 | 0.606; 0.632 | 0.54 | |
| Current recipe, every turn of 100 | 0.572; 0.575 | 0.567; 0.582 | 0.54 (seeds 33 to 35) | |

The target is no worse than the released recipe, also for the smallest turn. Fine-tuning meets it. Classification ties the
released defaults, whose seeds range from 0.59 to 0.64, and **is 0.035 above their tuned rate, which learns almost nothing**.
Masked photos are 0.01 to 0.02 above, which is less than the spread of their seeds. An attack on the weights themselves was not
measured, and a turn of one step may be the easiest case for it.

| Classification: `full_epoch_example_count` at 8 epochs, seeds 32 and 33 | 300 | **400** | 520 |
|---|---|---|---|
| Accuracy | 56.7% | 54.5% | 53.5% |
| AUC of all turns; of those of at most 128 | 0.623; 0.628 | 0.608; 0.611 | 0.598; 0.600 |

- Alone on seed 31, the [initialization](accuracy-gap.md#initialization) took off 0.025, and a shift of 6 pixels for 3 took off
  0.018. In fine-tuning, batch 128 for 64 took off 0.025, and 0.07 for small turns.
- Smoothing a collection's label frequencies took off 0.027, but only 0.016 under the stronger attack, and it added 0.012 to that
  in fine-tuning. It mostly adds a class bias that an attacker can remove, so it was rejected.
- **Custom classifiers miss the target.** The two convolutional tasks of `scenarios/custom` have no augmentation, and reach 0.70 and
  0.74. One epoch still gives 0.68. The released recipe had at most 0.56 because it refused fewer than 1,536 examples; on those
  collections, the current one has 0.55.
- **Fewer epochs for a small turn** (`full_epoch_example_count`) took small turns from 0.65 to 0.62 in
  classification, and from 0.65 to 0.57 in fine-tuning, on seed 0. It costs about one accuracy point, and is the
  default. Distillation and higher rates, which came later, gave part of that back.
- **A small text turn cannot be protected that way:** a single epoch on 100 sequences has 0.95 or more. So
  `next-byte` requires 1,024 sequences. The 12 sampled turns of that size had 0.73. The text scenario still
  includes the smaller collections.
- Augmentation lowered classification from 0.73 to 0.67. Mixup took off up to 0.03 more, and raised the loss.
- A wrong guess was that coarser quantization hides examples. One bit per parameter raised the AUC from 0.63 to 0.67.

## The mix of classes, and what contributors are told

An earlier prototype of the recipe was attacked with a regression on public outputs and output weights, on
32 turns of 512 CIFAR-10 photos per row. It was not repeated with the final recipe.

| Most frequent class found (chance is 10%) | Full training | Last layer only |
|---|---|---|
| No prior offset | 81% | 78% |
| Prior offset, 1 to 6 epochs | 44% to 56% | 22% to 28% |
| DP-SGD with epsilon 3 or 8, which is not offered | 75% | 88% to 94% |

Against unused photos of all classes, the mix raised the membership AUC to between 0.62 and 0.72. `check` and
the first `contribute` print the whole ranges, because an operator can change the recipe and the task.
