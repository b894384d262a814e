# The validation rule

This replaces the rule of [gate.md](gate.md) and [pay.md](pay.md). [reused-data.md](reused-data.md) later changed its limits and its score.

## Problem

The slope rule made one decision from statistical tests that were tuned on two synthetic tasks. On real
skewed photos 11 of 120 honest newcomers lost credits, on a plain MLP 417 of 419 turns were halved
silently, and a fifth of the steps earned full pay. It needed 4,096 secret examples and a labelled public
set, and kept 16 deltas in memory.

## Method

Offline chains through the codec, at depth 4. Collections have 100 to 3,000 examples (Pareto with exponent
1) and Dirichlet 0.3 classes, and step budgets are lognormal around 100, with a deviation of 0.5. There are
1,024 secret examples. The tasks are the four real-data scenarios, an MLP with SGD and a BatchNorm ConvNet on
CIFAR-10, and `synthetic-images` with 128 classes. The first chains stored every version's outputs, so all
variants of a rule saw the same turns. The recipe changed while this ran, so rows of different tables are
not comparable. All figures are from tuning seeds, except the last table. The scripts were not kept;
`benchmarks/gate.py` measures the final rule.

## The slope rule, repaired, against the stack

The repaired rule is in the commit "Repair the slope rule, for comparison with cached outputs". It drops the
tests at the anchor and on public data, takes its harm limits from skewed turns, and pays for the squared
effect size at the parent. Both rules judged the same 45 honest turns per task. At 12 of the parents they also
judged nine data-free deltas, most of them filters with the history projected out. The attacker's column is
the best of the nine for that rule, as a share of honest pay. Cells are repaired / stack of 16.

| Task | Failed the old anchor test | Refused | Unpaid | Best attacker | Quarter turn / full turn |
|---|---|---|---|---|---|
| Classification | 12 | 0 / 2 | 1 / 3 | 1.02 / 0.15 | 0.60 / 0.24 |
| Fine-tuning | 18 | 0 / 1 | 1 / 3 | 1.97 / 0.20 | 1.12 / 1.13 |
| Masked photos | 1 | 0 / 0 | 0 / 0 | 0.14 / 0.01 | 0.71 / 0.43 |
| Text | 0 | 0 / 0 | 0 / 0 | 0.01 / 0.00 | 0.69 / 0.26 |
| MLP | 18 | 0 / 0 | 0 / 11 | 1.60 / 0.46 | 0.74 / 0.90 |
| ConvNet | 12 | 0 / 0 | 0 / 8 | 1.06 / 0.27 | 0.75 / 0.77 |

The repair does end honest failures: the anchor test alone had failed 61 of 270 turns. But it pays a filter
more than an honest turn on every classifier, and costs 2,330 to 2,675 forward passes against 1,024. The
stack won. Its refusals and its last column were improved afterwards.

## One stack for every loss

The design's stack was a multinomial regression on logits. That leaves out the masked task, whose loss is an
absolute error, and a language model has too many logits to cache.

- A stack on per-example losses was rejected on paper. It cannot separate slope from curvature without a
  second forward pass.
- A new task ability was rejected because a running network pins its task's source.
- **Kept: cache the outputs and the gradient of the loss with respect to them.** A forward hook gets both from
  any task. Taking the gradient of a combination to be the combination of the gradients, as Anderson
  acceleration does, makes the fit one linear solve. It is exact for squared errors.

The median significance of an honest turn was 3.7, 3.2, 2.4 and 2.6 standard errors on the four CIFAR-10
classifiers, against 3.7, 2.7, 2.3 and 2.2 for the exact regression with class biases. The approximation is
poor when versions differ by several nats: an MLP without the skew correction had 1.6 against 2.5.

Beyond 512 outputs per example, priority sampling keeps those with large gradients. On text, 512 of 16,384
still gave an honest turn 18 standard errors.

**Confidence had to be removed.** On an overconfident chain noise had a slope of +5.7 standard errors, and a
negated turn +5.8, because any damage lowers confidence. Regressing out the slope of scaling all outputs gave
+1.1 and -4.6 on a longer stretch of that chain, with honest turns at 6.6. It also cut the score of plain averaging from 0.28 to 0.12 of
honest pay.

bfloat16 changed slope and curvature by at most 0.7%, and made a pass 1.0 to 1.8 times as fast.

## The gate

The gate tests the slope at the parent and not at the stack, where a fifth of the honest turns are not
measurable. Cells are the percentage refused of honest turns / noise / negated turns.

| Refuse if the slope is | Classification | Fine-tuning | MLP | ConvNet | MLP, uncorrected |
|---|---|---|---|---|---|
| 2 errors below a tenth of the curvature | 3.1 / 96 / 100 | 1.2 / 100 / 100 | 0.9 / 100 / 94 | 0.9 / 85 / 100 | 12 / 94 / 91 |
| The same, with class biases removed | 3.8 / 91 / 100 | 3.5 / 100 / 96 | 2.6 / 94 / 94 | 1.7 / 91 / 100 | 9 / 94 / 100 |
| The same, unless the raw slope passes | 0.6 / 50 / 68 | 0.6 / 96 / 100 | 0.4 / 100 / 94 | 0.4 / 77 / 100 | 1.7 / 88 / 91 |
| **2.5 errors below almost zero** | 0 / 86 / 82 | 0 / 100 / 88 | 0 / 100 / 88 | 0 / 35 / 85 | 6 / 94 / 85 |

A slope of zero is not significantly below zero, so noise needs two more terms.

- Noise moves the outputs 3 to 100 times less than a trained delta of its norm. The threshold rises with the
  missing curvature, which is about zero for training. That raised the ConvNet's 35% to 11 of 12.
- On text, noise moves the outputs half as much as training, and only 1 of 18 was refused. But honest slopes
  there have 12 standard errors or more, so the calibration sets a minimum effect size for such tasks.

The curvature to expect was first the warm-up's median. At 200M parameters that refused 5 of 10 honest turns of 8
steps: turns of one or two AdamW steps move the outputs far more per norm, and on a small model the median was 7.5
times the minimum. Now the minimum is used, with a factor of 0.5 in place of 0.15.

The gate first sampled until the slope was significant. On the real cluster, where the median turn has 18
steps, half of the classifiers' gates read 512 examples and took 0.5 to 0.95 s of an interval of 1.25 s, only to
accept. Now it continues only while the estimate itself fails the limit.

**Copies** are found on 8,192 secret coordinates of each version, which take 8 MB for 256 versions at any
model size. The largest cosine of an honest turn was 0.3, against 1.0 for a replay, 0.95 for momentum and 0.9
for averaging. The uncorrected MLP reached 0.84, so the limit is calibrated, from 0.5 up. Its cap was first 1.0, with which a held-out
MLP accepted 13 of 13 exact replays. It is now 0.95.

**Rollbacks** passed that limit when diluted with noise, and in a fifth of the turns they left the final loss
16% to 20% higher. A signed projection cannot be diluted. From the parent, honest SGD turns reach a cosine of 0.23
with the way back, although their first eight reach only 0.08, so the warm-up cannot calibrate it. From 12
versions back they reach 0.12. Both are tested, with limits of at least 0.3 and 0.15. **That only reduced the damage.**
Re-optimized with more noise, the attack still cost 7% and 28% on two tasks, in place of 20% and 38%. Applying the
limit against noise to every large delta is untested, and would endanger long honest turns.

Without the recipe's skew correction the first gate refused 74 of 300 honest MLP turns, and `network init`
warned in all three chains.

## Forfeits

The first guess was that a small enough false-positive rate protects honest people. It does not: **the harm of
an honest turn can be real.** At a rate of 1 in 10,000, 9 of 18 single-class collections forfeited on
classification, and 11 of 18 on the uncorrected MLP. The warm-up's "single-class" turn had been larger than a
class, and so had held three. With two turns on one class each, none of 128 such probes forfeited. Then the recipe made
small single-class turns harmless, the limits fell, and 4 of 5 turns on 3,000 photos of one class forfeited, at up to
4.5 times the limit. Now one probe runs twice a turn's steps, and the limit is six times its harm.

The price is that wrong labels do less harm than such an honest turn, so they pay the fee and keep the
deposit. In practice only a cheater who skips the self-check forfeits. A first look at 128 examples therefore
ends most confirmations.

The gate allows 0.5% more than the self-check, because sums in float32 differ between processors.

## Following the chain

A trailing statistic can be moved by whoever holds recent turns, so the limits follow the public learning
rate, by its square root. Chains that advanced the schedule 50 versions per turn, up to version 5,000, used at
most 27% of any weight limit. The ConvNet's harm did not shrink, though: 3 of 100 turns were refused, at up to 2.3
times the limit, probably because running statistics ignore the learning rate. Harm limits now stay constant
for a model with changing buffers.

No real-data chain converged, which hid two faults. A toy classifier that reached a loss of 0.025 showed them:

| Gate | Honest turns refused, of 400 | Noise refused, of 80 |
|---|---|---|
| As tuned on real data | 123 | 66 |
| With jackknife errors, because a few examples dominate the regression | 64 | 67 |
| And the limit against noise falling with the parent's squared gradient | 11 | 6 |
| With the absolute gradient, and accepting a fall in the loss itself | 0 | 6 |

So on a converged model the gate stops little but harm, and noise is accepted for almost no pay. Short turns after one very
long turn really pointed uphill, and 8 of 200 were still refused. The gate now tolerates a tenth of the harm limit.

A test of slope against norm would catch training that is padded with noise. It was not built, because
the slope of a long honest turn saturates while its norm grows.

Calibrations of the first release were first widened 3 to 6 times. On six tasks no turn of 489 forfeited, but
21 were refused, 16 of them on the uncorrected MLP. The factor is now 8.

## Pay

| Versions in the stack | 2 | 8 | 16 | 48 |
|---|---|---|---|---|
| Plain averaging / honest pay | 0.4 to 2.6 | 0 to 0.20 | 0 to 0.12 | |
| Quarter turn / full turn | | | 0.44 to 0.81 | 0.38 to 0.47 |
| Data reused after 19 to 24 versions / full turn, classifiers | | | 0.41 to 0.81 | 0.25 to 0.43 |
| Honest turns unpaid, classifiers | | | 7% to 27% | 17% to 33% |

Older versions cost no forward pass once they are cached, so a score requires 16 and uses up to 48.

The curvature has a floor of a quarter of a typical turn's. Without it, noise earned up to 0.05 of honest pay in
place of 0.01. With a floor of 4, doubling a quarter turn's delta earned up to 2.9 full turns.

Full pay first required twice the upper quartile of the last 32 scores. Late in a fine-tuning chain of small
collections, 32 of 50 scores were zero, the quartile collapsed, and any positive score earned the maximum. Now
negligible scores do not count. A mean would let one very high score cut everyone's pay, and the 90th percentile
an eighth of the turns.

On the real cluster a quarter to a third of the classifiers' honest turns earned nothing. A turn that improves
its parent by one standard error now earns 2% of the maximum. That is a token, which disguised averaging earns
too, so a count of paid turns says little without the amounts.

## Frontiers

**Splitting.** Four quarter turns earn more than one full turn on most tasks, because the benefit of a turn
really saturates. Paying a power of the score closes the gap, and leaves honest people with nothing. Ranges are over
classification, fine-tuning and the ConvNet, with a stack of 16. Linear pay was kept.

| Pay | Quarter turn / full turn | Honest turns below 1% of the maximum | Mean pay, of 100 |
|---|---|---|---|
| **Score** | 0.49 to 0.70 | 15% to 27% | 25 to 27 |
| Score, with twice the cap | 0.42 to 0.64 | 18% to 30% | 14 to 15 |
| Score to the power 1.5 | 0.43 to 0.58 | 27% to 41% | 19 to 20 |
| Score squared | 0.37 to 0.47 | 39% to 49% | 15 to 16 |

**Reused data** cannot be made to lose money. Its median cosine with an earlier delta was 0.04 on
classification and 0.14 on fine-tuning, where honest turns reach 0.04 and 0.10. A limit of 0.25 would catch it on
the MLP and the ConvNet (0.33 and 0.34), but honest turns of other chains reached 0.30. On masked photos it scores
as much as new data, probably because that model does not memorize.

**Wrong labels** on the MLP passed 23 of 24 gates and earned about 3 of 100. Their harm, 0.33 to 0.83 of the
limit, overlaps the honest maximum of 0.46, and their slope is zero, not negative. Refusing a weak slope together
with harm above 0.3 of the limit would catch 92% of them, and 1% to 7% of the classifiers' honest turns.

**Validator time.** One pass over 1,024 examples is 22% to 56% of a mean turn's training, with float32 passes
and bfloat16 steps. Text and masked photos need only 256, which costs about 10%. On the real cluster,
with smaller collections, the classifiers cost 70% to 80% before the gate was shortened. Offline, 17% to 33% of the
honest turns are not measurable with 1,024 examples, 24% to 43% with 512 and 41% to 55% with 256.

**Leakage.** A simulated attacker submitted independent random changes of the secret logits, and then summed
them with weights from their scores. She had no refusals, no rounding and a model that stood still, so this
overstates what weights can do.

| Probing turns | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| Score / mean honest score, fine-tuning | 0.13 | 0.63 | 3.0 | 11 |
| The same, ConvNet | 0.53 | 2.3 | 10 | 34 |

Whether a turn was paid is most of the leak, so coarser rounding would not close it. Rotating the dataset does.

**Padding with noise** dilutes every cosine, and accumulates. Padded deltas have 0.3 to 1.2 times the expected
curvature, and a limit there is the next thing to try. But an honest turn of four times the usual steps had 0.76.

## Result

The final rule and recipe, on two new seeds per task. No honest turn forfeited or exceeded a weight limit. Pay is
of 100, and time is the rule's alone, in float32, as a share of the training.

| Task | Honest turns | Refused | Unpaid | Minimum pay | Mean pay | Quarter / full | Noise refused | Wrong labels refused | Time |
|---|---|---|---|---|---|---|---|---|---|
| Classification | 146 | 0 | 1% | 37% | 18 | 0.22 | 3 of 9 | 4 of 9 | 27% |
| Fine-tuning | 84 | 0 | 0% | 25% | 19 | 0.17 | 3 of 5 | 3 of 4 | 25% |
| Text | 200 | 1 | 0% | 9% | 22 | 0.21 | 12 of 12 | | 34% |
| MLP | 200 | 0 | 1% | 43% | 16 | 0.09 | 12 of 12 | 0 of 12 | 33% |
| ConvNet | 200 | 0 | 1% | 42% | 16 | 0.14 | 5 of 12 | 5 of 12 | 30% |
| 128 classes | 200 | 0 | 0% | 20% | 24 | 0.06 | 12 of 12 | | 35% |

The final recipe gives a quarter of 512 examples less than a quarter of the steps, which flatters that column.
Masked photos ran just before the last change to the limit against noise: none of 140 turns was refused. On text,
honest turns of the maximum length on one or two sources raise the loss, and **11 of 12 were refused** until the
[next section](#narrow-and-out-of-distribution-collections). A model of 189M
parameters had five turns of 2 to 8 steps accepted, but the earlier limit accepted those too, so the fix is not
confirmed at that size.

## Narrow and out-of-distribution collections

**Wrong guess: a turn that raises the loss harms the model.** Six turns on 16,000 sequences were forced into a text
chain of 16 ordinary turns, whatever the gate said. Seed 0, one run per row:

| The six turns | Steps | Harm, with a limit near 0.08 | The gate refused | Final loss of the export |
|---|---|---|---|---|
| Skipped | | | | 1.875 |
| One or two sources | 101 | -0.01 to 0.15 | 2 | 1.818 |
| One or two sources | 404, the maximum | -0.04 to 0.22 | 4 | 1.789 |
| German | 101 | 0.57 to 0.91 | 6 | 2.120 |

So the gate was wrong about narrow turns, and a lower step limit would not have been enough. They overshoot
along a steep slope, and the export averages that away. Now the overall harm limit rises by the slope less two standard
errors. For a quadratic loss, harm equal to the slope means that half of the change is harmless. This also lets real
training hide more damage, which was not measured.

Halving a long turn's delta in the client also passed, with an equal export (1.867 against 1.874 after 8 ordinary turns).
It was not kept, because it does nothing for a narrow turn of ordinary length.

German text really harms the export, so it is still refused. But **Russian text forfeited** in 3 of 3 probes, with harm of
1.1 to 1.6 against a forfeit limit of 0.63. No warm-up on the operator's data bounds the harm of other data. So a refused
turn, which never enters the lineage, now forfeits only for a non-finite loss. This replaces the conclusion of
[Forfeits](#forfeits), whose limits still apply to challenges.

The price: 324 of 10,074 recorded cheating turns had forfeited. Charged the fee instead, most of those strategies still lose 2
to 10 credits a turn. Five pairs of task and strategy change from a loss to a gain, the worst being one flipped class on the MLP, from
-17 to +15.

**The target of 2% is not met.** Seed 0 accepted 6 of 6 narrow turns of the maximum length, but refused 2 of the 16 ordinary
turns between them, the first as `no_benefit`. Seed 7 accepted 8 of 8 narrow turns of ordinary length, and 6 of 8 of the maximum length.
Its export improved from 1.838 to 1.803 with six such turns. Adding 1.5 times the slope accepted 21 of 21 on seed 8, whose turns had
at most 160 steps. It was not kept, because wrong labels then needed twice the sample. Halving long deltas as well is the next thing to try.

All 10 probes on one or two
photo classes passed on the three photo scenarios. Fashion-MNIST on masked photos was refused twice, with 9 and 18 times the
allowed harm. Narrow turns beyond version 48 are untested.

The other languages came from Debian's `fortunes-de` and `fortunes-ru`.
