# Why a relay stays below pooled training

The figures from `benchmarks/overlapped_chain.py` predate the fix of [a fault in it](membership-inference.md#a-fault-in-the-benchmark):
it read each turn's first epoch nearly sorted by class.

The relay ended 21, 8 and 4 accuracy points below pooled training, and the target is 2. Over 300 offline chains on
seeds 31 to 33 looked for the cause. Each cell is one run, so half a point, or 0.01 in loss, is noise.
**The gap is still open: most of it comes from visiting each collection once.**

## Causes

| Classification, seed 31 | Accuracy | Cause of the difference |
|---|---|---|
| Pooled, 10 epochs | 74.0% | |
| Pooled, 6 epochs | 69.8% | Total steps: 4.2 |
| Unskewed collections, depth 1, lossless deltas | 60.4% | **One visit, with its limits on time and epochs: 9.4** |
| The same at depth 4, with 2.25 bits | 59.4% | Rebasing and quantization: 1.0 |
| Skewed collections | 55.3% | Skew: 4.1 |

Pooled training has 53.6% after one epoch and 61.8% after two. So six consecutive epochs on a collection are worth fewer than
two spread ones. A second and a third round over the same skewed collections gave 59.8% and 61.1%. In fine-tuning, three
rounds gave 77.5% against 76.9% (seed 1). They would also
publish each photo's effect again, and the gate treats reused data as cheating, so the client still refuses them.

In fine-tuning, pooled training has 85.6% after six epochs and 80.1% after one. At version 52, skew costs 4.0 points,
rebasing 0.8 and quantization nothing. On text at version 30, rebasing costs 1.6 points and quantization nothing.

## Result

Offline chains of seeds 1, 2 and 3, before and after the initialization below and the [lower leak](membership-inference.md):

| | Classification | Fine-tuning | Masked |
|---|---|---|---|
| Accuracy before, without dropouts | 55.2, 53.9, 54.7 | 78.7, 78.7, 80.2 | |
| After | 58.4, 56.6, 58.4 | **77.9, 77.8, 79.9** | |
| Efficiency at 50% before | 7.6, 3.9, 6.4 | 3.2, 3.2, 3.0 | 9.2, 7.3, 7.6 |
| After | 9.0, 4.5, 6.0 | 4.2, 2.9, 3.5 | 11.1, 7.2, 7.5 |
| At depth 1 before | 6.4, 3.9, 3.7 | 1.8, 1.8, 2.0 | |
| After | 11.3, 8.1, 4.8 | 5.9, 1.9, 2.7 | |

Fine-tuning pays 0.7 points for its privacy. The efficiencies after the change have one rate for the ideal relay, whose curve is nearly
flat, and their small turns sent half of the bytes. They show no more than that learning did not become slower.

## Initialization

The wrong guess was that a better update would help: nearly every change below is within the noise. The weights before the
first step mattered more. Test loss of classification at version 98:

| Change, added to the row above | From a trained version 0 | From the warm-up's version 0 |
|---|---|---|
| PyTorch's defaults | 1.332 | 1.372 |
| Mimetic attention weights, by singular value decompositions | 1.270 | |
| Patch filters doubled, without 80% of their mean | 1.204 | 1.307 |
| Keys equal to queries and a transposed output, in place of the decompositions | | 1.308 |
| **Position embeddings doubled** | | **1.287** |

The decompositions would take minutes for `large`. The scale matters: queries 2.1 times PyTorch's gave 1.389, and 1.0 to 1.6 times
gave 1.308. Without the transposed output the loss was 1.331. The relay gains 3.6 points and pooled training 1.0, and the
membership AUC falls by 0.025. Masked photos and text gained nothing, and keep their initialization.

## What did not help

Change of the test loss at version 98, 52 and 30:

| Idea | Classification | Fine-tuning | Text |
|---|---|---|---|
| Dropping a quarter of the tokens | +0.017 | +0.033 | |
| Dropping half, with twice the epochs. The AUC rises by 0.013. | -0.039 | | |
| A loss on every patch token. A step takes a fifth longer. | -0.010 | -0.007 | |
| Mixup; mixed patches | +0.098; +0.094 | +0.124; +0.091 | |
| A bounded loss (generalized cross-entropy) | +0.065 | +0.050 | |
| Weighting rare classes | +0.010 | -0.002 | |
| Higher rates in early blocks | -0.014 | +0.018 | |
| A third of the rate for the patch embedding | +0.018 | -0.010 | |
| A higher rate for the last layer | +0.005 | +0.001 | +0.002 |
| Whitening the output gradients too | +0.018 | +0.005 | -0.010 |
| Weight decay | -0.005 | | +0.012 |
| Repeating 40% of the previous version's delta | -0.018 | +0.029 | +0.043 |
| Distilling features too; distilling from the mean of 8 versions | -0.006; +0.009 | +0.002; -0.018 | |
| Rebasing with alpha 1 along input directions of low variance, five variants | | | -0.008 to +0.012 |
| Linear weights in the export's mean; extrapolating it | -0.002; 0 | -0.001; +0.006 | -0.005; +0.011 |

Depth 1 needs no recipe of its own. In fine-tuning, 0.4 times the rate tied (0.777 against 0.776), and halving the
epoch limit left the efficiency unchanged in three of four runs.

## Settings that stay

- **Distillation.** Without it, a step is 30 to 40% faster, and accuracy ends up to a point higher. But one large skewed turn
  then raised the export's loss by 0.10, against 0.02 with it, and the gate must tell such a turn from poison. A rate that
  falls during a skewed turn did not replace it: the loss rose by 0.13 with and without.
- **The warm-up of each turn.** Learning ties without it, but the gate then needed twice the examples to refuse flipped
  labels on the tests' small classifier. `photo-classes` has none, because its smallest turn is a single step.

`whitens_inputs` was deleted, because fine-tuning, its only user, ties with whitening at batch 128.

## BatchNorm is unsolved

The ResNet of `scenarios/custom`, on which nothing was tuned, ends at a loss of 1.24. With only large skewed collections, of 1,536
photos or more, **its loss rises from 2.12 to between 2.4 and 2.6**, as under the released recipe (2.58). Freezing its statistics
during turns gave 1.17 and 2.15, but with a peak of 4.1 on the way, so it is not the default.

## A trained version 0

From a version 0 that is [trained on all of the operator's data](initial-training.md), the ideal relay stops learning. Halfway
through its run, its loss went from 1.563 to 1.560 in classification, and from 0.943 to 0.969 in fine-tuning. Progress efficiency is
then undefined, so the real-data scenarios keep the warm-up's version 0.
