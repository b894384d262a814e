# What a version reveals about its examples

Every version and its parent are public. Whoever holds a candidate example can compute how much its loss
fell. `benchmarks/overlapped_chain.py` ranks up to 128 of a turn's examples against unused ones of the same
class or source, in every fourth turn. An AUC of 0.5 is chance. A calibrated attack would do better.
The second figure of a cell is for a stronger attack, which ranks by the change of the label's log-odds.

## A fault in the benchmark

One epoch seemed to cost a ResNet 13 accuracy points, and larger collections made it worse. The cause was that the split leaves
a collection nearly sorted by class: 88% of adjacent CIFAR-10 labels are equal, against 32% after a shuffle. Contributors, the
simulator's baselines and `benchmarks/gate.py` shuffle it. `overlapped_chain.py` read the first epoch in order, and tested the
earliest 128 examples. It now shuffles both.

**The figures of the built-in tasks predate that fix.** Classification was repeated on 100 collections of seed 1: 0.595 ± 0.010
(standard error, 18 turns), against 0.659 ± 0.018 (5 turns) for the released recipe as tuned for the ideal relay.
Masked photos had 0.528 ± 0.010 (7 turns) against 0.522 ± 0.016 (6 turns) on that seed.

## Built-in tasks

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
Masked photos have 0.540 ± 0.012 (23 turns) against 0.524 ± 0.007 (34 turns). The difference is not significant (p is about 0.24),
but its 95% interval reaches from -0.01 to 0.04. An attack on the weights themselves was not
measured, and a turn of one step may be the easiest case for it.

| Classification: `full_epoch_example_count` at 8 epochs, seeds 32 and 33 | 300 | **400** | 520 |
|---|---|---|---|
| Accuracy | 56.7% | 54.5% | 53.5% |
| AUC of all turns; of those of at most 128 | 0.623; 0.628 | 0.608; 0.611 | 0.598; 0.600 |

- Alone on seed 31, the [initialization](accuracy-gap.md#initialization) took off 0.025, and a shift of 6 pixels for 3 took off
  0.018. In fine-tuning, batch 128 for 64 took off 0.025, and 0.07 for small turns.
- Smoothing a collection's label frequencies took off 0.027, but only 0.016 under the stronger attack, and it added 0.012 to that
  in fine-tuning. It mostly adds a class bias that an attacker can remove, so it was rejected.
- **Fewer epochs for a small turn** (`full_epoch_example_count`) took small turns from 0.65 to 0.62 in
  classification, and from 0.65 to 0.57 in fine-tuning, on seed 0. It costs about one accuracy point, and is the
  default. Distillation and higher rates, which came later, gave part of that back.
- **A small text turn cannot be protected that way:** a single epoch on 100 sequences has 0.95 or more. So
  `next-byte` requires 1,024 sequences. The 12 sampled turns of that size had 0.73. The text scenario still
  includes the smaller collections.
- Augmentation lowered classification from 0.73 to 0.67. Mixup took off up to 0.03 more, and raised the loss.
- A wrong guess was that coarser quantization hides examples. One bit per parameter raised the AUC from 0.63 to 0.67.

## Custom classifiers

The two convolutional tasks of `scenarios/custom` have no recipe and no augmentation. Their default was Muon, 3 epochs and half of the
searched rate. It is now AdamW, one epoch and the whole rate. **That still misses the target**, because the release refused small
collections. Cells are the two AUCs and the accuracy, over seeds 1 to 3. Version 0 has about 40% and 50%.

| | Collections admitted | ResNet | 100 classes |
|---|---|---|---|
| Released recipe, 48 steps, on 16 collections of 1,536 made for it | Under 1% | 0.530; 0.532; 43.0% | 0.543; 0.537; 61.6% |
| Released recipe, 3 steps, so that it admits 100 examples | All | 0.630; 0.647; 46.6% | 0.674; 0.717; 61.2% |
| Muon, 3 epochs, at the rates of seed 31 | All | 0.725; 0.748; 58.3% | 0.709; 0.745; 69.9% |
| AdamW, 1 epoch, half the searched rate | All | 0.633; 0.642; 56.3% | 0.653; 0.661; 68.6% |
| **AdamW, 1 epoch, the searched rate** | All | 0.614; 0.623; 58.8% | 0.627; 0.635; 67.1% |
| The same, every turn of 100 | All | 0.645; 0.658; 54.5% | 0.640; 0.658; 63.9% |
| The same, minimum turn 512 | 6% | 0.564; 0.570; 47.4% | 0.587; 0.597; 53.5% |
| The same, minimum turn 1,024 (4 turns, and 1) | Under 1% | 0.55; 0.56; 42.7% | 0.60; 0.58; 51.2% |

A larger default minimum was rejected: 512 does not reach the release, and it excludes nearly everyone, including the
contributor with 100 examples who must be able to take a turn. The half rate had been run on seeds 1 to 3 before the whole
rate was adopted, so those seeds are not entirely unseen. A start from trained weights keeps the half, and was not measured.

With the new default, `benchmarks/gate.py` refused or scaled 2 of 2,070 honest turns, in 9 chains of these two tasks and
`recurrent`. The MLP has its own SGD, so it is unchanged: 0.539, against 0.519 for the released recipe on collections of 384.

The options were compared on seed 31, with 60 and 80 collections. Each cell is one run of 13 to 48 sampled turns.

| AUC; accuracy | ResNet | 100 classes |
|---|---|---|
| Muon at 0.0015 and 0.005, 3 epochs | 0.775; 47.9% | 0.742; 68.0% |
| Muon, 1 epoch | 0.765; 48.2% | 0.727; 64.9% |
| AdamW at 0.0006 and 0.002, 3 epochs | 0.685; 48.3% | 0.715; 67.4% |
| AdamW, 1 epoch, as in all rows below | 0.640; 48.9% | 0.681; 64.3% |
| A quarter of that rate | | 0.711; 60.1% |
| 3 times that rate | 0.564; 49.6% | 0.692; 65.8% |
| 6 times that rate | 0.544; 43.8% | 0.671; 60.1% |
| Batch 96 at twice the rate | | 0.706; 64.0% |
| Batch 16 | | 0.693; 65.4% |
| Gaussian noise of 3 times the delta's norm | | 0.685; 59.6% |
| The delta of each hidden matrix truncated to rank 4 | | 0.647; 61.5% |
| Every collection of 256; 512; 1,024 | | 0.655; 0.648; 0.627 |

- Muon's orthogonalization is the largest avoidable cause. Before the benchmark's fix, removing only that step, and keeping
  the normalization, took the ResNet from 0.738 to 0.652.
- A wrong guess was that a lower rate protects a small turn. The attack ranks, so the scale of the delta does not matter. A higher
  rate helps, probably because it changes the losses of unused examples more. The rate decays, so a chain longer than
  these 110 to 215 versions may leak more.
- The remainder comes from the size of the turn. Augmentation would help, but it cannot be chosen for an unknown task.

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
