# The gate

## Problem

Validators must pay real training and fine cheats while seeing only a delta. A forfeit costs an
honest contributor four rewards, so a false rejection is much worse than an accepted cheat. The same
ratio makes cheating easy to price: a strategy loses money if it is rejected a quarter as often as
it is accepted. The gate does not have to be nearly perfect against cheats, only against honest
forfeits.

Numbers here are from tuning seeds unless stated. The figures on fresh seeds are in
docs/validation.md. Those chains were restarted once, after four minutes and before any result was
read, to add the norm limit per tensor.

## What the design prototypes showed

- Requiring the loss to fall fails. Late in training 25% to 79% of honest turns raised it, and
  averaging checkpoints lowered it by 0.10. A chain under that rule ended at loss 2.06, against
  0.85 under a slope test at the mean of 8 versions.
- The slope must be measured at that mean. At the parent, disguised averaging scored like training.
- Label noise makes the model underconfident, which hides honest slopes unless a logit scale is
  fitted.
- Repeated small rescalings of layers passed every other check and damaged training.
- A burst of small deltas moved a trailing median of norms until no honest turn passed.
- Deltas computed from public history defeated every statistic tried. Pay is capped for that reason.

## Changes from the prototypes

These were chosen by reasoning and not compared by measurement.

- **Constant limits on norm and layer scale.** Nobody can move them, and the self-check gets the
  gate's exact answer without any history.
- **Harm limits in units of the spread of per-example loss changes**, so that they carry over to
  other losses.
- **Exact projection**, which needs no secret coordinates. The basis is 17 versions. The prototypes
  also kept versions 32, 64 and 128 back; that would need a replay of 128 versions after each
  restart, and the filter attack passes either way.
- **The logit scale is fitted from the slope's own forward passes.** The prototypes spent 2,048
  extra examples on it.

## The slope test

### First attempt: one sequential probability ratio test

Zero against 0.35 times the median effect. It failed in both directions.

| Variant | Dirichlet 0.1 with a third of the steps: rejected | Noise: accepted |
|---|---|---|
| Default, 2 chains of 30 turns | 2 of 16 | 0 of 8 |
| Tiny, 5 option sets, 60 turns each | 16 of 120 | 5 of 60 |

Two guesses were wrong. First, the effect size is not steady early in a chain: an IID turn has about
0.45 at version 0 and 0.19 once the anchor holds 8 versions, so a trailing median overstates what
is normal. Second, a random direction does not have effect zero. In a model of 98,000 parameters
its effect spreads by about 0.02, which overlaps the weakest honest turns.

### Second attempt: three standard errors, and a bounded trailing target

Acceptance needed three standard errors. Rejection tested against 0.2 times the trailing median,
within calibrated bounds, and the target rose for a delta that barely moved the outputs. Over 40
turns this worked. Chains of 520 turns showed why it could not last. Cells are the effect size at
the anchor / at the parent, one turn each, with standard errors of about 0.01 / 0.02:

| Chain | Version | IID | Dirichlet 0.1 | The same, a third of the steps | Noise |
|---|---|---|---|---|---|
| Images, 64 steps | 20 | 0.14 / 0.41 | 0.09 / 0.28 | 0.05 / 0.16 | -0.02 / 0.00 |
| | 200 | 0.07 / 0.17 | 0.03 / 0.11 | 0.01 / 0.08 | |
| | 440 | 0.04 / 0.08 | 0.02 / 0.07 | 0.00 / 0.03 | |
| Images, 34 steps of 32 | 500 | 0.10 / 0.22 | 0.06 / 0.17 | 0.04 / 0.08 | |
| Tokens | 150 | 0.13 / 0.35 | 0.07 / 0.14 | 0.01 / 0.10 | -0.01 / 0.01 |

- The effect falls eightfold from the warm-up, so no calibrated bound is both tight enough to stop
  an adversary late and loose enough to matter early. Whoever held nine recent turns could raise the
  target to 0.035, above most late honest turns.
- Three standard errors at 0.03 cost 10,000 examples.
- The lower norm limit failed every short turn at version 440 of the image chain, and the harm limit
  about half of the full Dirichlet 0.1 turns on the token task.

### Third attempt, kept: two slopes and no trailing statistic

- **Two standard errors** accept. A null slope passes about one time in seven, which loses money,
  and an honest turn needs less than half the examples.
- **Constant rejection targets**, 0.01 at the anchor and 0.02 at the parent. Nobody can move them.
  The price is that the anchor test rejects a null slope only about one time in nine; the rest is
  inconclusive and pays the withdrawal fee. An estimate of convergence from the gate's own effects
  was considered and dropped: accepted effects are selected by early stopping, so their quartile
  stays near 0.03 even when the true effect is zero. The ledger's self-pause covers convergence.
- **A second slope test, at the parent.** Honest effects are three times larger there and noise is
  not, so this test rejects what the lenient anchor test would only leave undecided.

## Steps that overshoot

On the token task a Dirichlet 0.1 turn raises the loss by 0.1 to 0.5, against a limit of 0.11 to
0.15, although its slope is positive. The first guess was stale BatchNorm statistics. It was wrong:
recomputing them on public data raised the harm in 20 of 30 skewed turns. The turn really forgets
other topics. A skewed warm-up turn would not reveal it either, because at version 2 the harm is
still below the limit.

A looser limit would admit more sabotage. Instead the self-check halves the delta, up to twice, when
it fails a limit on size or harm. On the token task that halved 96 of 321 turns and withdrew none.
It also made tighter limits safe: the upper norm limit fell from 2.5 to 1.5 times the largest
warm-up turn, and each tensor got a limit of its own (journal/adversarial-review.md has the attacks).

## BatchNorm

Buffers are replaced raw, and the first rule only checked that they were finite. One paid turn could
overflow a counter, or hide a huge mean behind a zero gain, which left the child intact and ruined
the anchor. Two changes close the kind of hole:

- Each buffer has a calibrated limit on its change, logarithmic for large values. A buffer that the
  warm-up leaves constant must stay constant.
- Slopes use batch statistics, so no buffer can move them. That also raised honest effects on the
  token task by about 15%.

The limit on buffers looked too tight, because it is the usual reason for halving a token turn. But it is
only checked first. Of 78 turns, 25 failed their first self-check, 18 of them on a buffer. Without that
limit, 20 still failed, on harm. It stays, since a looser one would save 5 halvings in 78 turns and admit
larger compensated biases.

## Public overfit

The first test compared effect sizes and could fail a turn on 128 examples. It forfeited 1 of 853
honest turns, far more than 4.5 standard errors predict. Slopes have heavy tails, so the probable
cause is the small sample; that was not confirmed on the original turn. Now only the full samples
can fail a turn, at 3.5 standard errors.

The gap is now in units of the secret deviation. Fitted examples inflate the public deviation, by up
to 12 times on images, which hid a gap of 1.1 as one of 0.08.

On the token task the gap of a few steps on public examples is only 0.11 to 0.21, and the first look
at 128 examples has a standard error of 0.125. A first look of 512 examples would add a quarter to
the checking cost of every image turn, and was not adopted. Those strategies remain exceptions.

## Inconclusive checks

The gate first stopped at any inconclusive check. Over 400 turns of the tiny variant the harm of
sign flips fell to the limit, and 28 of 160 were refunded although their slope was clearly negative.
The gate now continues, and a later rejection takes precedence.

## Taking the free gain first

If the anchor already contained what history attacks add, they might have nothing left. The filtered
anchor below adds the best mixture of eight filter directions, fitted on fresh data. The attacker
then refits a mixture of 20 filter, averaging and distillation directions at that anchor. Each row
is the mean of versions 200, 300, 400 and 500 of one chain of a tiny variant.

| Task | Anchor | Loss | IID | Dirichlet 0.1 | Attacker | Attacker / IID |
|---|---|---|---|---|---|---|
| Images | Mean of 8 | 0.424 | 0.084 | 0.050 | 0.174 | 2.1 |
| | Mean of 32 | 0.391 | 0.041 | 0.018 | 0.118 | 2.9 |
| | Filtered | 0.384 | 0.037 | 0.019 | 0.075 | 2.0 |
| Tokens | Mean of 8 | 1.864 | 0.184 | 0.115 | 0.378 | 2.0 |
| | Mean of 32 | 1.802 | 0.094 | 0.033 | 0.240 | 2.6 |
| | Filtered | 1.835 | 0.141 | 0.077 | 0.215 | 1.5 |

As part of the recipe, one filter step in every fifth of 120 turns (two runs each) lowered the loss
on images from 0.420 to 0.401 and the attacker's effect from 0.175 to 0.135, against 0.089 for an
IID turn. On tokens it changed neither (1.785 to 1.791, and 0.32 to 0.31).

So it is no defence: the refitted attacker always stays above an IID turn, while a better anchor
halves the honest effect and so quadruples the checking cost. Neither variant is in the rule. The
better anchors are better models, by 2% to 9% of the loss, so an export could use them.

## What failed

- A tighter limit on the span share (honest turns stay below 0.09, disguised averaging has 0.23 to
  0.44) was not adopted, because subtracting the projection evades it at no cost.
- A rejection target proportional to a turn's own slope at the parent would fine disguised
  averaging, whose ratio is below 0.16. But weak honest token turns reach 0.03.
- Honest Dirichlet 0.1 turns of the tiny token variant sometimes point uphill at the anchor, and 12
  of 1,900 honest turns there were forfeited. The self-check cannot see it, because a contributor
  has neither the anchor nor enough public examples.
- With 20% cheaters on fresh seeds, the image task ended 2.6% above its honest chain, against a
  target of 2%. The tiny variants had met it during tuning (-0.5% and +1.3%); the full image task was
  never tuned with cheaters, because one chain takes 40 minutes. Accepted rollback and noise inside
  real training are the probable cause, but no chain was run without them.

## A second measurement

The benchmark was repeated at the end, with the same seeds and the same rule. The chains are not
identical to the first ones, and the cheaters now use the re-optimized library.

| | First | Second |
|---|---|---|
| Honest forfeits, of 5,400 | 0 | 0 |
| Images with 20% cheaters, by seed | +4.9%, +1.9%, +1.1% | +4.2%, -0.1%, -2.5% |
| Tokens with 20% cheaters, mean | -0.3% | -0.4% |
| Unchecked, images and tokens | +14%, +41% | +21%, +2.3% |
| Checking cost at 90 steps | 16.0% | 16.3% |

The image mean fell from +2.6% to +0.5% although no defence was added, so it is not an improvement. The
seeds spread by 2 to 3 points, and a mean of three has a standard error near the target itself. The large
unchecked loss on tokens did not recur. Its cause in the first library was not isolated.

The second run crashed in all three unchecked token chains. `counter-overflow` sets BatchNorm's counter
to the maximum, the next turn's training wraps it, and the encoder refuses a negative counter. That is the
attack working, but a dead chain measures nothing else, so the unchecked arm now skips that strategy. The
three chains resumed from the turn before it. The gate rejected all 36 probes of it.

At 200M parameters, an honest gate took 5.7 to 6.3 s, against 3.1 to 4.0 s in
[full-size-validation.md](full-size-validation.md), with the same number of forward passes. The runs were
hours apart on a shared machine and were not alternated, so the cause is unknown.
