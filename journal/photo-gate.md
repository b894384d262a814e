# Unpaid honest turns and paid cheats on photos

## Problem

On `masked-photos`, `distillation`, `filtered-averaging` and `public-set-training` earned money, and
about a tenth of the honest turns were inconclusive ([photo-tasks.md](photo-tasks.md)). Seven changes
were considered. **None was a clear gain, so the rule is unchanged.**

## Method

Five tuning chains of 100 `micro` turns kept every version and every submission. Two splits of the 37
photographs ran with the recipe and with one variant. The fifth chain masked Fashion-MNIST, whose photos
are independent, with the recipe. Effect sizes are products of a direction with the gradients of batches
of 32 photos, so one backward pass scores any number of directions. With 3,072 secret photos their
standard error is about 0.02, and an effect below 0.025 stands for a failed anchor test. The scripts were
not kept.

## Causes

**Training on the public set is not overfitting.** The guess was that the `public_overfit` check exits
too early: its first look has a standard error of 0.125, and it passes a gap of 0.08. But on all 2,048
public and 8,192 secret photos, at five parents, the gap was -1.4 to +0.8 standard errors, against -1.4 to
+1.1 for honest turns. Removing the 64 principal gradient directions, which should expose memorized
noise, gave at most 1.7, against 2.0. Independent photos did not change that. The model has 0.15M
parameters and sees new masks in each epoch, so it learns the operator's distribution and not her photos.
Such a turn is the best one on offer: its effect at the anchor was 0.44 to 0.80, against 0.06 to 0.12.
No statistic tried tells it from the turn of a contributor whose private photos match the secret ones.

**The projection makes distillation look downhill.** In turns 31 to 100, its whole delta was uphill at the
anchor in all five chains (means of -0.05 to -0.13), but its residual was downhill in four (0.01 to 0.17). The
probable mechanism is that distillation undoes only the part of recent turns that changes the outputs.
Subtracting its projection then adds a multiple of the rest, which is momentum.

**The anchor is far from a minimum of the secret loss.** Contributors keep pulling it toward their own
photos, so it has a large gradient that all secret photos share. Any direction that moves the outputs
has a random effect along it: `filtered-averaging` has a mean of -0.02 to 0.07, with a deviation of
0.12 to 0.16 between parents. It profits because a negative draw costs a fee and a positive one earns a
reward. Honest turns have a mean of 0.09 to 0.14 and a deviation of 0.07 to 0.11, so the two
distributions overlap, and any threshold trades one error for the other.

## Options

| Option | Result |
|---|---|
| Calibrate `public_overfit`, or always read all photos | No gap exists to detect |
| Read more secret photos | Of the 18 inconclusive turns under the recipe, 11 had a negative effect, and none was above 0.02 |
| Test the whole delta at the anchor, in place of the residual | It fails 17 of 21 distillations in place of 7, but 57 of 210 honest turns in place of 36. An attacker who submits the residual itself is unaffected. |
| Pass if either is downhill | It fails 28 of 210 honest turns in place of 36, and stops no cheat |
| Train and validate with all symmetries of the square, color shuffling and inversion | 9 of 200 turns were inconclusive in place of 18, but the plain test loss was equal on one split and 1.4% worse on the other. It would also hide from a large model that photos have an upright orientation. |
| Drop the fee if the slope at the parent is clearly positive | Not built. Distillation has effects of 0.1 to 0.7 there, like honest turns, so its failures would be free too, and so would holding the chain. |
| Move the anchor | See below |

### A relaxed anchor

If the shared gradient is the cause, a validator could remove it first, by training the anchor for 64
steps on the public set. Cells are the mean effect at the anchor / at the relaxed anchor, over every second
turn from 41 to 100. Cheats have 8 or 15 samples.

| Turn | First split | Second split | Fashion-MNIST |
|---|---|---|---|
| Honest | 0.12 / 0.06 | 0.09 / 0.03 | 0.06 / 0.04 |
| Honest turns that fail, of 30 | 5 / 8 | 5 / 15 | 11 / 11 |
| `distillation` | -0.02 / -0.04 | 0.05 / -0.06 | 0.24 / -0.03 |
| `filtered-averaging` | 0.05 / 0.03 | -0.01 / -0.02 | 0.03 / 0.01 |
| `filter` | 0.21 / 0.05 | 0.12 / -0.02 | 0.70 / -0.04 |
| `public-set-training` | 0.69 / 0.16 | 0.44 / 0.14 | 0.80 / 0.02 |

This confirms the cause: the deviation of honest effects halves, and 23 of 24 distillations fail. But the
honest mean halves too, so 34 of 90 honest turns fail in place of 21. Training on the public set still
beats an honest turn on the crops, no attacker was re-optimized, and each gate would cost two thirds of a
turn more. It is the most promising direction for a network with longer turns, whose honest effects are
larger. A mean of 24 versions did the opposite: it failed 43 of the 90 honest turns, and barely changed
the cheats.

Closing these three strategies would not lower a cheater's best payoff while the
[history attacks](history-attacks.md) earn full pay.

## The client's stop

`mirelay contribute` stops after three consecutive turns that lost credits. In the 500 turns of the two
tuning chains and three earlier chains, that would have happened to an honest contributor twice. After
one inconclusive turn her next was accepted 26 times of 35, and after two 7 times of 9, so it pays to
continue until then. The limit stays.

## The final measurement

On three new splits and seeds, all 28 free-riding and public-data strategies were probed, in place of 8.
Six earned money, and they are the same kinds: three train on the public set, two distill and one filters.
So the earlier count of three was an effect of the selection. docs/photos.md at commit 4cd41ba
has the table. No contributor in those chains had three consecutive fees.
