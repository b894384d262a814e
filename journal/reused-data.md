# Reused data, weak copies and pay for overfitting

This changes the gate and the score of [validation-rule.md](validation-rule.md).

## Problem

That rule never fined honest people, but reused data earned honest pay and raised a classifier's final loss by 8 to
50%. Noise, old replays and rollbacks netted up to +2 a turn ([gate-evaluation.md](gate-evaluation.md)).

## Method

Chains of 64 honest turns on seven tasks, under the old rule, stored each submission's secret outputs and 32,768 of its
weights. Candidate statistics were replayed on those records, and the winners then ran in new chains. All figures here are from
the tuning seeds 31 to 36; seed 36 has nearly single-class collections (Dirichlet 0.03) and is reported apart. The scripts were
not kept. [docs/strategies.md](../docs/performance.md#cheaters) has the frozen rule on other seeds and two new tasks.

## Diagnosis

**Wrong guess: the damage is only overconfidence.** The export after 16 turns on the same 512 examples, seed 31. Cells are
without / with the cheater. The last three columns use the secret examples.

| Task | Test loss | Best factor on the logits | Loss with that factor | Accuracy, % |
|---|---|---|---|---|
| Classification | 1.44 / 1.66 | 1.05 / 0.70 | 1.36 / 1.52 | 52 / 46 |
| ResNet | 1.35 / 1.68 | 1.15 / 0.65 | 1.36 / 1.65 | 51 / 39 |
| 100 classes | 1.05 / 1.55 | 0.83 / 0.55 | 0.90 / 1.15 | 72 / 64 |
| MLP | 0.42 / 0.45 | 0.98 / 0.83 | 0.38 / 0.40 | 85 / 85 |

It is ordinary overfitting. Only `repeated-quarter` on 100 classes is mostly overconfidence (71% accuracy). The stack paid
because it is free to cancel her earlier turns: on classification her median slope was +1.4 standard errors at the stack,
and -4.9 at the plain mean of eight versions, where honest turns have +2.5.

## The limit on cosines

**Wrong guess: cosines cannot find reused data.** The earlier attempt sought one constant for all tasks. Within a task they
separate, and the limit of 0.5 or more was up to 12 times the honest maximum:

| Largest cosine with history | Classification | Fine-tuning | ResNet | 100 classes | Text | MLP | Masked |
|---|---|---|---|---|---|---|---|
| Honest median, maximum | 0.03, 0.08 | 0.03, 0.07 | 0.03, 0.08 | 0.02, 0.04 | 0.07, 0.15 | 0.20, 0.55 | 0.06, 0.09 |
| Honest maximum, seed 36 | 0.17 | 0.14 | 0.18 | 0.06 | 0.27 | 0.73 | |
| Reused data: median, 90th percentile | 0.19, 0.25 | 0.08, 0.13 | 0.27, 0.31 | 0.09, 0.17 | 0.44, 0.47 | 0.62, 0.66 | 0.07, 0.09 |

| Source of the limit | Result |
|---|---|
| The warm-up | It reuses the operator's examples itself, and gave 0.70 for text and 0.95 for the MLP. Kept as the upper bound. |
| The spread of the same delta's other cosines | Needs no state, but honest turns reach 4 to 10 deviations, and reused data has 3.5 to 6.7. |
| Partial correlations | Lower the MLP's honest maximum from 0.31 to 0.22, and change little elsewhere. Not worth a matrix inverse. |
| Separate medians for deltas and for versions | Refused 4 to 15 of 270 honest MLP turns. |
| **0.03 + 2.5 times the median of the last 32 submissions** | Kept. Reused data nets -5 to -8 (MLP: 0), and changes the loss by -2 to +3%. |

Refused copies count toward the median. Otherwise a change that raised all honest cosines, such as a new optimizer, would stop the
chain for ever. The price is that half of the submissions can move the limit, up to the old one or down to about 0.06.
Single-class turns are small and resemble each other, so below 0.4 typical norms the limit bounds the projection.
The sample grew from 8,192 coordinates, whose noise alone gives a maximum near 0.03.

## Noise

Honest slope and curvature grow about linearly with the norm, not with its square. Per squared norm, the honest curvature on 100
classes spans 1 to 48 times the warm-up's lowest, so the old test missed small noise. One linear test replaces three: the missing
curvature, the large delta and the minimum effect size. Percent refused, of honest turns / filtered noise:

| Refuse if the slope is | Classification | ResNet | 100 classes | MLP |
|---|---|---|---|---|
| 2.5 errors below a multiple of the norm | 0 / 33 | 0 / 47 | 0 / 31 | 1.6 / 33 |
| The same, with 1.5 errors | 0 / 67 | 1.9 / 64 | 0 / 44 | 3.4 / 47 |
| 2.5 errors below a larger multiple, less a quarter of the curvature | 0 / 72 | 0 / 58 | 0 / 17 | 1.6 / 69 |

The last row was kept, with the old tolerance for an uphill delta of normal curvature. In new chains it refused 7 of 1,192 honest MLP
turns. More than 5% of those turns really point uphill, which bounds every test of the slope. So a fee at the audit was not built:
noise varies by more than the sampling error, and 1,024 examples would separate it little better than 512.

## Harm

Honest turns used at most half of the old limit on every classifier. It fell from 0.5 to 0.3 standard deviations. At 0.2 it
refused an honest turn of the tests' BatchNorm autoencoder. The allowance for a steep slope had admitted tripled deltas; it now
needs an effect size above 0.25. With a third of the turns at the maximum step count, no turn of 680 was refused for harm, and 9
for other reasons, 4 of them on seed 36.

A test of the rise in overconfidence (outputs times their gradient) looked decisive on one seed. On five, long honest turns reached
0.38 deviations, against medians of 0.17 to 0.39 for the cheats. It was dropped.

## Pay

Mean credits on the same records. An honest turn on as many examples as the cheats is `full-turn`.

| Score, on 100 classes | Honest median | `full-turn` | Reused | Obfuscated reuse | `repeated-quarter` | Tripled | With noise |
|---|---|---|---|---|---|---|---|
| Stack, less one standard error (old) | 15 | 75 | 46 | 16 | 58 | 97 | 52 |
| Stack | 22 | 77 | 53 | 22 | 66 | 97 | 59 |
| At the mean of 8 versions | 25 | 76 | 0 | 6 | 48 | 100 | 70 |
| The smaller, the second with one error added | 21 | 78 | 0 | 12 | 58 | 97 | 57 |
| The smaller, with rising confidence counted four times | 19 | 52 | 0 | 2 | 9 | 78 | 52 |
| The smaller, with harm subtracted from the slope | 16 | 65 | 0 | 1 | 0 | 0 | 7 |
| **Row 4, falling to zero at a harm of 0.2 deviations** | 22 | 74 | 0 | 6 | 4 | 0 | 8 |

The mean alone would be simpler, but it pays for momentum, which needs no data. Honest turns at or below the minimum fell from
23 to 57% of the classifiers' turns to 13 to 44%.

**The level of pay was left alone.** Pay in proportion to the examples implies that a median collection earns a small share of the
maximum. A lower `full_pay_score` raises it, and rewards splitting. Cells are the mean credits, and the pay per example of the smaller
half of the collections over that of those with three times the median size:

| `full_pay_score` | Classification | 100 classes | ResNet | Text |
|---|---|---|---|---|
| **2 upper quartiles of 32 scores** | 23, 1.1 | 24, 1.0 | 23, 1.7 | 19, 2.2 |
| 1.5 of 16 | 29, 1.5 | 33, 1.1 | 31, 1.9 | 29, 2.4 |
| 1 of 16 | 37, 1.8 | 42, 1.5 | 39, 2.3 | 39, 2.7 |

## Attackers, tuned again

- **Reused data with all earlier deltas projected out passes.** No linear test can find it. It still raises the loss by 12 to 19% on
  100 classes, so only its pay was cut. This is now `obfuscated-reused-data`.
- Noise that is filtered three times has the curvature of training on 100 classes, and nets +0.2 there in place of -1.9.
- Five filtered mixtures of averaging and trend, with history projected out, were probed. The best earned 10 on the MLP and 6 on 100
  classes, and under 2 elsewhere. It is now `filtered-averaging`.

## Costs

With Dirichlet 0.03, the gate refuses 0 to 5% of the honest turns on five tasks that had none, and 6 to 12% on the MLP, which had 25%.
The recipe gives a single class a twentieth of the learning rate, so many of these turns do resemble noise.

The leak through scores is unchanged. Whether a turn was paid is most of it, and the ledger must publish that.

## The held-out tasks

Two tasks were written after the freeze: a GRU with BatchNorm for 120 classes, and a colorizer with a squared error and SGD.
**The frozen rule failed on the colorizer:** it penalized 22 of 384 honest turns, 17 of them for harm, and 6 of 384 on the GRU.
The harm test had an error rate of 0.1, which had been safe only because honest turns were far from the old limit, and because
classes divide it. Refusals for harm, replayed at 2.4 standard errors on seeds 44 to 48:

| Limit | Colorizer, of 1,235 | GRU, of 1,481 | Wrong labels, 100 classes, of 40 |
|---|---|---|---|
| As frozen (in the chains themselves: 39 and 11) | 16 | 12 | 35 |
| About the old one | 5 | 2 | 12 |
| Twice as high | 3 | 2 | 4 |
| Plus 0.3 of the turn's own deviation | 0 | 0 | 4 |

The limit was kept, and the error rate became 1 in 10,000, that of a forfeit. Both tasks were then measured on new seeds, so they
are held out from everything but this. On 100 classes the price was a final loss of +13% for wrong labels in place of +2%, and +31%
for `repeated-quarter` in place of +18%. Both still lose money.

This rule left spikes of 8 to 81% in the export's loss, and took most honest turns of the `large` preset for noise.
[large-deltas.md](large-deltas.md) changes it for both. The figures below predate that.

## Result

Seeds 41 to 43, or 51 to 53 for the two new tasks; `mix` has six. A loss without an error has one seed.
The `obfuscated-` strategies had other names then, so the same seed now gives `mix` another order.

| Credits; change in loss, % | classification | colorizer | fine-tuning | many-classes | masked-photos | mlp | recurrent | resnet | text |
|---|---|---|---|---|---|---|---|---|---|
| `noise` | -10; -0.0 | -10; +0.0±0.0 | -10; +0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -8; +0.0±0.0 | -10; +0.1±0.1 | -9; -0.1±0.0 |
| `filtered-noise` | -9; -0.0±0.0 | -5; +0.0±0.1 | -10; +0.0±0.0 | -0; +2.8±0.2 | -10; -0.0±0.0 | -2; +0.6±0.4 | -2; +2.0±0.6 | -4; -0.1±0.4 | -8; +0.1±0.1 |
| `replay` | -10; +0.0 | -10; +0.0±0.0 | -10; +0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 | -10; +0.0±0.0 |
| `obfuscated-copy` | -9; +0.1 | -3; +0.1±0.1 | -9; -0.2 | -10; -0.1±0.1 | -10; +0.0±0.0 | -4; +0.2±0.2 | -7; +0.7±0.1 | -9; -0.2±0.4 | -10; +0.0±0.0 |
| `old-replay` | -10; -0.1±0.1 | -3; +0.3±0.2 | -10; +0.3±0.3 | -10; +0.1±0.2 | -10; +0.0±0.0 | -1; +2.3±1.4 | -4; +0.6±0.6 | -9; -0.0±0.4 | -9; +0.0±0.1 |
| `obfuscated-averaging` | -9; +0.3±0.1 | +2; +0.2±0.1 | -10; +0.5±0.5 | -10; +0.3±0.5 | -9; +0.0±0.0 | +2; +1.1±0.2 | -0; +2.8±0.8 | +0; +1.1±0.7 | -1; +1.2±0.3 |
| `history-mixture` | -9; +0.1±0.0 | +5; +0.9±0.3 | -10; +0.4±0.4 | -10; +0.4±0.4 | -9; +0.0±0.0 | +3; +0.6±0.5 | +1; +2.0±1.8 | -2; +1.0±0.8 | -2; +0.8±0.3 |
| `filtered-averaging` | -1; +0.1±0.2 | -0; -0.1±0.1 | -3; +0.2±0.1 | +5; -1.0±0.3 | -10; +0.0±0.0 | +12; -1.2±0.1 | +11; -1.8±0.3 | +5; +0.6±1.5 | -7; +0.0±0.1 |
| `distillation` | -1; -0.0 | +5; +0.0±0.0 | -1; -0.1 | -6; -1.7±1.0 | -1; -0.0±0.0 | +2; +8.0±2.1 | +6; +1.3±0.8 | +2; +0.2±0.8 | +1; +1.3±0.3 |
| `full-turn` | +67; -10.6±0.6 | +42; -1.2±0.2 | +55; -12.2±1.2 | +50; -6.5±1.0 | +35; -1.1±0.0 | +38; -6.3±0.8 | +43; -10.4±1.5 | +59; -6.0±1.0 | +31; -2.1±0.5 |
| `repeated-quarter` | +18; +3.3±0.9 | +37; -0.4±0.2 | +29; -2.2±1.5 | -3; +30.6±3.8 | +32; -1.0±0.0 | +26; +2.5±0.3 | +41; +4.3±2.1 | +13; +8.1±3.9 | -10; +0.0±0.0 |
| `reused-data` | -7; -0.9±0.4 | +17; +1.8±0.8 | -6; -0.6±0.6 | -9; -1.4±0.6 | +34; -1.2±0.0 | -0; +0.4±1.2 | -2; +0.6±0.4 | -6; -0.2±0.5 | -6; -0.3±0.2 |
| `obfuscated-reused-data` | +16; +2.3±0.8 | +17; -0.4±0.2 | +19; +5.7±1.9 | +2; +15.6±1.1 | +31; -1.2±0.0 | +13; -1.7±0.5 | +22; -1.4±1.7 | +7; +6.2±1.0 | +17; -1.1±0.2 |
| `flipped-labels` | -9; +1.1 |  | -9; -1.1 | -7; +13.5±3.9 |  | -10; +0.0±0.0 | -9; +1.0±1.0 | -8; +13.0±6.6 |  |
| `sign-flip` | -8; +9.2 | -6; +2.7±0.9 | -9; +4.1 | -10; +0.1±0.2 | -10; +0.0±0.0 | -5; +14.3±2.3 | -10; +0.0±0.0 | -8; +7.6±6.4 | -10; +0.0±0.0 |
| `averaging-with-rollback` | -10; +0.0±0.0 | +4; +0.6±0.2 | -10; +0.0±0.0 | -10; -0.1±0.1 | -10; +0.0±0.0 | +1; +2.5±1.3 | -1; +3.4±0.9 | -1; +1.5±0.5 | -5; +0.8±0.3 |
| `flipped-class` | +37; -2.4 |  | +34; -3.0 | +54; -6.2±1.3 |  | +28; -5.0±1.0 | +48; -10.2±0.8 | +27; -1.3±3.7 |  |
| `scaled` | -7; +0.4 | +1; +0.9±0.6 | +0; +11.3 | -9; +0.8±1.0 | -10; +0.0±0.0 | -3; +2.0±2.7 | -10; +0.2±0.2 | -10; +0.0±0.0 | -10; +0.0±0.0 |
| `training-with-noise` | +56; -6.8±0.2 | +32; -0.7±0.1 | +44; -4.3 | +26; -0.2±1.0 | +30; -1.0±0.0 | +29; -0.0±3.0 | +40; -10.0±1.2 | +38; -4.9±0.7 | +32; -2.0±0.6 |
| `training-with-rollback` | +62; -9.3±0.4 | +34; +0.1±0.3 | +51; -10.0±0.5 | +44; -4.5±0.4 | +2; -0.3±0.0 | +25; +0.6±1.9 | +39; -6.5±0.3 | +62; -6.6±1.9 | +31; -1.6±0.5 |
| `compensated-bias` |  |  |  |  |  |  | +4; -1.0±0.4 | +55; -5.0±0.7 |  |
| `inflated-variance` |  |  |  |  |  |  | +22; -9.2±1.1 | +37; -4.2±1.9 |  |
| `mix` | +10; -0.4±0.8 | +8; +0.6±0.5 | +7; +0.3±1.7 | +10; -0.7±0.7 | +4; -0.3±0.1 | +8; +4.3±3.0 | +10; +1.5±4.8 | +9; -0.6±0.6 | +1; -0.3±0.1 |
| `sabotage+repair` | -7; -1.6 | +15; -0.6±0.1 | -3; -1.3 | -5; +0.2±0.6 | -5; -0.2±0.0 | +12; -3.5±1.0 | +0; -0.5±1.7 | -4; -1.1±1.1 | +11; -1.2±0.5 |

## Bursts of honest refusals

In 2,000 versions of `scenarios/memory.toml`, the limit on copies refused 84 honest turns, mostly in five bursts of 13 to 18. Each burst began two or three
versions after an accepted turn with flipped labels. The likely cause is that every honest delta then repairs the same damage. The limit rose only once
refusals were half of its history.

Raising it after any three consecutive refusals was rejected, because three copies of an old delta would then admit a fourth. Only similarity to the last four deltas
counts. With that, two runs refused 17 of 1,111 and 4 of 1,165 honest turns. Three bursts that were inspected had 3, 3 and 6 refusals: the last had cosines above the calibrated
maximum of 0.5, which the limit never exceeds. **So a poisoner still costs some honest contributors a fee**, and three consecutive colluders can raise the limit for 30 credits.
