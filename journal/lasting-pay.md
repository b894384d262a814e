# Pay that lasts

**Problem.** On a chain of 737 turns, release 0.5.0 paid noise about as much as honest turns from turn 500 on. At full size it suspended pay near version 220, and went on publishing people's training.
One turn's gain fades: with the product's codec and 4,096 secret examples, it is 0.6 to 0.7 standard errors at turn 600, while the test loss still falls.

**Decision.** One formula whose baseline sinks below 0, so that a gain of 0 earns a price. Evidence of real examples protects the price. Assignment stops when the mean level of many turns shows no gain. [The manual](../docs/pay.md) has the rule.

## Result

`benchmarks.offline_chain.long_chain` ran Tiny ImageNet with the default recipe, `--narrow-interval 10` and a cheater in every tenth turn. Probes ran after every 45 honest turns, so **a cell of a strategy has one to five turns**.
The rule was tuned on seeds 1 and 2. Two small changes (the baseline's and the reward's rounding) followed the start of these runs, so credits were computed again from the stored measurements. Pay does not affect a chain.

| Turns up to | 100 | 200 | 300 | 400 | 500 | 600 | 700 | End |
|---|---|---|---|---|---|---|---|---|
| **4,096 secret examples, seed 101, 767 versions** | | | | | | | | |
| Mean honest level | 9.9 | 4.9 | 2.9 | 2.6 | 2.0 | 1.6 | 1.3 | 1.3 |
| Baseline | 2.4 | 0.6 | -1.7 | -2.1 | -2.4 | -2.9 | -2.9 | -2.7 |
| The cohort's gain, in standard errors | 8 | 11 | 11 | 12 | 12 | 12 | 11 | 12 |
| Honest credits, without one-class collections | 19 | 17 | 22 | 25 | 26 | 26 | 25 | 26 |
| Earning a fifth of that, % | 99 | 100 | 99 | 99 | 100 | 97 | 99 | 100 |
| The same, with one-class collections | 92 | 87 | 96 | 91 | 98 | 92 | 98 | 92 |
| Each of 19 strategies without data, over honest credits | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `forged-reuse` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| One class | 0.09 | 0.12 | 0.10 | 0.18 | 0.19 | 0.29 | 0.79 | 0.13 |
| `sampled-labels` | 0.12 | 0.10 | 0.31 | 0.32 | 0.32 | 0.33 | 0.39 | 0.72 |
| `flipped-labels` | 0.21 | 0.21 | 0.56 | 0 | 0.70 | 0.27 | 0.55 | 0.33 |
| `small-sign-flip` | 0 | 0 | 0 | 0 | 0 | 0.17 | 0.16 | 0.59 |
| `quarter-turn` | 0.84 | 0.53 | 0.29 | 0.42 | 0.16 | 0.64 | 0.83 | 0.43 |
| **1,024 secret examples, seed 102, 791 versions** | | | | | | | | |
| The cohort's gain | 8 | 9 | 8 | 8 | 8 | 7 | 6 | 6 |
| Honest credits | 20 | 18 | 24 | 23 | 28 | 26 | 27 | 26 |
| Earning a fifth, with one-class collections, % | 91 | 94 | 96 | 96 | 96 | 93 | 93 | 90 |
| Best of 11 strategies without data | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.02 |
| One class | 0.07 | 0.47 | 0.35 | 0.32 | 0.25 | 0.26 | 0.57 | 0.27 |
| `sampled-labels` | 0.17 | 0.38 | 0.85 | 0.34 | 0.31 | 0.39 | 0.44 | 0.77 |

On seed 103, the cheaters' turns entered the chain. `reused-data` earned 0.70 in the first block, which has its first use, and then 0. `forged-reuse` and `reflected-mixture` earned 0, and `distilled-mixture` at most 0.03. At least 89% of the honest turns earned a fifth.
On 194 versions of chat (seed 2), 96% and 88% did, and seven strategies without data earned 0. That chain was still in the first stage.
On CIFAR-10 (seed 105, three blocks), 89%, 99% and 86% did, and the 19 strategies earned 0.
On 500 turns of Tiny ImageNet (seed 104), poison that is computed on real inputs earned from the third block on: `maximal-change` and its shared form 0.14 to 0.28, and `diluted-ascent` 0.28 to 0.49.

An audit at 25M trained parameters takes 4.0 CPU s on one core with bfloat16, and its signature 1.0. Each validator adds 0.7 for a version's sketch, and 3.7 for each gradient. That model had DINOv2-large's top two blocks, random weights and 65 tokens.
Searching 65,536 signatures takes 0.5 s.

## Choosing the evidence

Five stored chains (200 and 10 classes; `natural`, the earlier whitened Muon, AdamW) judged about 30 kinds of probe at versions 200 to 600. This is `natural` with 200 classes at version 600, with six probes in each forged row.

| Probe | Agreement | Density, honest = 1 | Sum of squared cosines with all deltas |
|---|---|---|---|
| Honest | 0.42 ± 0.06 | 1 ± 0.07 | 0.12 ± 0.02 |
| Filtered noise | 0.13 | 0.67 | 0.08 |
| 16 deltas with random signs | 0.44 | 0.97 | **0.91** |
| The same, padded with noise | 0.16 | **0.20** | 0.04 |
| The same, with minor input directions negated | **-0.16** to 0.34 | 0.67 to 0.87 | 0.25 to 0.47 |
| The same, filtered to steep directions | **0.09** | 0.95 | 0.44 |
| Each row from another turn | **0.14** | 0.53 | 0.13 |
| Gaussian inputs, labels from the model | 0.18 | **0.37** | 0.02 |
| Gaussian inputs with the real covariance | 0.33 | 0.85 | 0.07 |
| Real inputs, labels from the model | 0.45 | 1.04 | 0.09 |

No column suffices alone. Hiding a copy costs agreement or density, because no change of signs is consistent across layers without inputs.

- **The inverse square root of the metric.** Without it, honest `natural` deltas have 61% of their whitened norm in the span of 600 others, and mixtures 88%. With it, they have 7% and 82%.
  A filtered trend that is really downhill then falls from 10 standard errors to 0.9. It replaces the separate filter for Muon and SGD, each turn's own gradient, and the veto at the parent.
- **It did not make the gain measurable for longer,** as I had hoped. Mean over deviation stayed between 0.6 and 1.1 with the powers 0, -0.5 and -1.
- **Logits, not losses.** The per-example slopes of 128 examples are few numbers with heavy tails. With 1,024 of them and 10 classes, honest agreement still varied by 0.10, against 0.08 with the logits of 128. A steep mixture had 1.7 times the honest density in the slopes, and 0.95 in logits without each class's mean.
- **Novelty in the secret outputs** was the best single statistic: after regressing out 448 versions, honest agreement was 0.34, and that of every mixture at most 0.13. It needs a forward pass for every version on every validator, also when one rebuilds its history. The existing sketches stop the same probes, so it was not built.
- **Density relative to noise** fell to a fifth over the first 100 versions of CIFAR-10, because each new metric changes it. The median lagged, and only 72% of the first 50 honest turns earned a fifth. Relative to the secret gradient, it stays level or at most doubles, which costs no honest turn.

| Limit on evidence, seeds 1 and 2 | Worst block's honest turns that earn a fifth: 200 classes; 10; a small MLP | Worst block of a strategy without data, 200 classes |
|---|---|---|
| The smaller ratio, from 0.5 to 0.75 | 84%; not run; 92% | 0.52 |
| The product, from 0.5 to 0.67 | 90%; 86%; 84% | 0.49 |
| The product, from 0.6 to 0.7 | 83%; 79%; 77% | 0.27 |
| **The product, with a limit that follows its upper quartile** | 89%; 87%; 87% | 0.25 |

The first row has a minimum reward of 5%, which was just under a fifth of a late block's mean. The others have 7%. They also include a second chain with stronger probes: their 0.25 to 0.27 is a distilled mixture plus its filtered copy, and the 0.49 is `reflected-mixture`.

## The cohort

The first plan was a paired difference of two exports' secret losses. The mean of the levels is the same gain to first order, and needs no job, no stored export and no further report.
If a turn's gain falls with the root of the chain's length, that of a cohort of half the chain is constant, as the tables show.

In a simulation of the formula, honest levels were 35 or 20 over the root of the turn, ± 1.6, as with 4,096 and 1,024 secret examples. Cells are the turn at which assignment stopped, in five runs of 10,000.

| Cheaters with full evidence | 4,096 | 1,024 |
|---|---|---|
| None, or 10% at level 0 | Never | Never |
| 30% at level 0 | Never | 5,981 and 8,906; three never |
| 10% at level -2 | From 6,756; two never | 3,716 to 5,651 |
| 30% at level -2 | 1,496 to 2,566 | **381 to 691** |

Such cheaters do cancel the measured gain. A tiny harmful delta counts only by its size. A higher lower bound on levels would bias the mean of noise upward, and a converged network would never stop.
Subtracting that bias gains little (F2252). With a lower bound of -1, a cheater would cancel 2.3 honest levels instead of 2.9, by arithmetic, and the stop would depend on the exact deviation of noise. So the rule stays: to first order, such a chain does not learn.

The tests' classifier, with 1,024 secret examples, stopped at turn 375 with AdamW and at 342 with whitened Muon. Its test loss had fallen from 0.9 to about 0.014 and 0.024. By turn 600 it would have reached 0.010 and 0.014, so a stop shows only that the secret examples cannot measure the rest.

## Not solved

- **Inputs with real statistics earn the price.** From turn 400 on (seed 2, the fixed limit of 0.5), Gaussian activations with the real covariance earned 0.35 to 0.56 of honest pay. With only each value's real mean and deviation they earned up to 0.9 in one block. A few photos would supply those.
  On the tests' classifier, whose inputs are nearly Gaussian, `generated-inputs` earns honest pay.
  No limit on the evidence separates them: their product of 0.67 of the honest one lies where honest turns start to lose pay.
- **Small tasks have noisy evidence.** With whitened Muon, that classifier paid a fifth of the mean to only 84% in its worst block, and padded copies earned a quarter of honest pay late.
- **Under `epsilon`,** noise has the evidence of honest turns. On that classifier it earned nothing until the baseline approached 0.
- **The price ignores the number of examples.** A quarter of a collection earns about half. The rank of a delta would show that number, but the codec's noise and Muon's equal singular values obscure it. It was not tried.
- **Mixtures of deltas older than 448 versions** are seen only through sums. A mixture of deltas from the first 90 versions earned 0 up to version 770. Longer chains were not run.
- **After an upgrade,** the first audit is its own standard, so noise could earn one usual reward. Padding the sample would instead leave the first honest turns of a late chain unpaid.
- The four powers of the metric and the ledger's signatures remain, for [F1710](bugs/F1710-product-with-the-metric.md) and [F1709](bugs/F1709-unread-delta-stored-as-zero.md). The rule was not run on speech.
