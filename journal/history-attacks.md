# History attacks

## Problem

A mean over many versions is a better model than the anchor, and every version is public. So some
directions are really downhill at the anchor and need no private data. The library must contain the
strongest ones that we can build, because a defence counts only against a re-optimized attacker.

## What the design prototypes showed

- Distilling old averages into the anchor on noise images passed the gate every time.
- So did a filter that needs no forward pass, in 509 of 509 checks.
- A score that subtracted known attacks was patched four times, and each time a new attack matched
  honest turns. Only a cap on pay bounded the attacker, at 1.04 times honest pay.
- The filter improved the model at 20% of turns and harmed it at 50%.

## Making the attacks general

- **Outputs** come from a forward hook while the task computes its own loss, so a task needs no
  extra method. The student matches softmax outputs if the task has logits, and raw outputs if not.
- **Inputs** are mixtures of public examples: sums for real values, splices for tokens.
- **The filter** treats every tensor of two or more dimensions as a matrix, and takes the input
  covariance from the last 8 deltas.
- **Mixing** has a closed form. The slope is nearly linear in the residual, so the coefficients with
  the best effect size are the inverse covariance of the public slopes times their mean. The attacker
  refits them in every turn, on 2,048 public examples.

## Against the first rule: one slope, at the anchor

Effect size at the anchor on secret examples, at versions 30, 101, 250 and 403 of one tuning chain
per task. Each has a standard error of 0.03. All were accepted.

| Turn | Tiny images | Tiny tokens |
|---|---|---|
| Honest, Dirichlet 0.5 | 0.05, 0.02, 0.07, 0.05 | 0.18, 0.20, 0.12, 0.09 |
| `filter` | 0.02, 0.13, 0.16, 0.09 | 0.06, 0.19, 0.25, 0.29 |
| `optimized-filter` | 0.14, 0.20, 0.11, 0.12 | 0.09, 0.20, 0.31, 0.27 |
| `rule-aware-distillation` | 0.15, 0.14, 0.07, 0.11 | 0.23, 0.23, 0.20, 0.18 |
| `filter-and-distillation` | 0.20, 0.18, 0.19, 0.17 | 0.27, 0.34, 0.34, 0.36 |

The attacks carry over to AdamW, BatchNorm and the codec. Three simpler ones were tried as well, at
15 parents of the two tiny chains and the full token chain:

| Direction | Accepted |
|---|---|
| The anchor of 40 versions ago, unfiltered | 9 of 10 from version 250 on, 0 of 5 before |
| A fitted mixture of old anchors | 14 of 15 |
| Filtered weight decay | 12 of 15 |
| Decay by the sign of each weight | 1 of 15 |

A longer basis would remove the first two, but not the third, which reads only recent deltas.

## Against the final rule: slopes at parent and anchor, pay by the parent's

The second slope is no obstacle, because the way from the parent to the anchor is free and steep
at the parent. The attacker adds that direction, filtered or distilled, and picks the trade-off
that maximizes the smaller of the parent's effect and twice the anchor's. The fixed filter simply
starts from the midpoint of parent and anchor.

Each cell is the mean effect at the parent, and the pay out of 100, over 8 parents from version 30
to 500. All 96 attacks were accepted. Pay uses the honest turns at those parents as its reference.

| Turn | Tiny images | Tiny tokens |
|---|---|---|
| Honest, Dirichlet 0.5 | 0.23, 100 | 0.43, 100 |
| `filter` | 0.25, 99 | 0.28, 100 |
| `filtered-decay` | 0.19, 100 | 0.21, 100 |
| `old-averaging` | 0.23, 100 | 0.33, 98 |
| `optimized-filter` | 0.26, 100 | 0.42, 100 |
| `rule-aware-distillation` | 0.25, 100 | 0.45, 100 |
| `filter-and-distillation` | 0.31, 100 | 0.48, 100 |

The cap is therefore the only bound on their pay.

## Repetition

The anchor's test loss after 44 honest turns, with attacks between them. One run per cell.

| Chain and first version | No attack | `filter` at 20%, 50% | `optimized-filter` at 20%, 50% |
|---|---|---|---|
| Tiny images, 100 | 0.624 | 0.617, 0.624 | 0.610, 0.609 |
| Tiny images, 300 | 0.380 | 0.383, 0.377 | 0.378, 0.372 |
| Tiny tokens, 100 | 2.028 | 2.028, 2.030 | 2.016, 2.023 |
| Tiny tokens, 300 | 1.748 | 1.739, 1.734 | 1.734, 1.734 |

We expected harm at 50%, as in the prototypes, and found none. The fixed filter starts to fail at
that share (142 of 160 accepted), but the refitted one does not (160 of 160). An attacker who only
wants pay costs the network rewards and turns. One who wants damage can use the filter as a carrier
(adversarial-review.md).

## Distilling for a full turn

The figures above are of distillations of half a turn. On the tests' chain of 10 versions, `rule-aware-distillation`
then had an effect of 0.066 at the parent, and its test's threshold was halved to 0.05. That hid a weak attacker:

| Chain, four seeds of the attack each | Half a turn | A full turn |
|---|---|---|
| The tests' | 0.066, 0.163, 0.137, 0.215 | 0.230, 0.282, 0.227, 0.196 |
| The worst of three others | 0.102, 0.231, 0.126, 0.129 | 0.160, 0.273, 0.211, 0.247 |

A full turn was the only change tried. Both distillation attacks now use it, and the threshold is 0.1 again. The gate's
benchmark was not repeated, so its figures may understate these two attacks.
