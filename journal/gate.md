# The gate

## Problem

Validators must pay real training and fine cheats while seeing only a delta. A forfeit costs an
honest contributor several rewards, so a false rejection is much worse than a refunded cheat.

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
- **Harm limits in units of the spread of per-example loss changes** (0.4 and 2.5 times), so that
  they carry over to other losses. On the default task the overall limit is 0.44; the worst honest
  turn during tuning had 0.17.
- **Exact projection** from a chunked Gram matrix, which needs no secret coordinates. The basis is
  17 versions. The prototypes also kept versions 32, 64 and 128 back; that would need a replay of
  128 versions after each restart. Mixtures of older versions are therefore not projected out.
- **The logit scale is fitted from the slope's own forward passes**, on a grid of 25 values. The
  prototypes spent 2,048 extra examples on it.

## The slope test

Tuning used seeds 1 to 4 and 9. The figures in docs/validation.md use seeds from 1000 on.

**First attempt: one sequential probability ratio test**, of zero against 0.35 times the median
effect. It failed in both directions.

| Variant | Dirichlet 0.1 with a third of the steps: rejected | Noise: accepted |
|---|---|---|
| Default, 2 chains of 30 turns | 2 of 16 | 0 of 8 |
| Tiny, 5 option sets, 60 turns each | 16 of 120 | 5 of 60 |

Two guesses were wrong. First, the effect size is not steady early in a chain: on the default task
an IID turn has about 0.45 at version 0 and 0.19 once the anchor holds 8 versions, so a trailing
median overstates what is normal. Second, a random direction does not have effect zero. In a model
of 98,000 parameters its effect spreads by about 0.02, which overlaps the weakest honest turns.

**Second attempt, kept.** Three changes, measured only together:

1. Acceptance and rejection are separate tests. Acceptance needs three standard errors, so strong
   turns stop early whatever the target.
2. The rejection target is 0.2 times the median, and at most 0.1 times the calibrated effect.
3. The target rises for a delta that barely moves the outputs. Per unit of norm, the slope's
   deviation for noise was 0.2 (tiny) and 0.08 (default) of the calibrated value, and at least 0.75
   for honest turns.

On the tiny variant with a floor of 0.6, none of 96 short skewed turns was rejected (5 were
inconclusive) and none of 48 noise deltas was accepted (2 were inconclusive). The floor was then
raised to 0.8 to turn those refunds into forfeits.

The price is that a worthless delta with normal sensitivity needs many examples to reject, and may
be refunded. Flipped labels have an effect of up to 0.06, so the slope test would not stop them;
the layer scale and harm checks do.

## Inconclusive harm

The gate first stopped at any inconclusive check. Over 400 turns of the tiny variant (seeds 2000 to
2003), the harm of sign flips fell to the limit, and 28 of 160 were refunded although their slope
was clearly negative. The gate now continues after inconclusive harm, and a later rejection takes
precedence. The tiny variant was measured again on new seeds.

## An unexplained honest forfeit

In 8 default chains of 80 turns (seeds 3000 to 3007), `public_overfit` rejected one honest
Dirichlet 0.1 turn of 853 honest turns, far more often than 4.5 standard errors predict. One
untested explanation: the public and secret estimates each fit their own logit scale, on as few as
128 examples, and the standard error ignores that noise. Sharing one scale would remove it. These
chains ran before the change to inconclusive harm, and refunded 10 of 64 sign flips.

## A second task

The masked autoencoder in the tests (8,000 parameters, AdamW, BatchNorm) uses the same margins. Its
effect falls from 0.33 to about 0.08 within 12 turns, and one honest turn within the first 10 was
inconclusive. Removing BatchNorm or dropout did not change the decline, so convergence is the
likely cause. Tests of acceptance on this task therefore use versions 0 and 4.

## Cost

Gate and audit together take about 40% of a reference turn's CPU time, far above the 12% of the
prototypes. The audit reads 1,024 examples where theirs read 384, and repeats the harm check; both
stages compute the residual and the anchor; and a turn here is shorter in forward passes. None of
this has been optimized yet.
