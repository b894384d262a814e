# The score of a turn

The old score fitted the outputs of 48 versions. On real photos, the median honest turn earned 2 credits of 100, and 400 photos could earn
as much as 3,000. Its value for noise was unknown, so the ledger could not tell when it was paying noise.

**Decision: the slope of the secret loss along the new part of the delta, in standard errors.** Noise then has a known distribution, on which
[the formula](pay-formula.md) relies. The score reuses the gate's gradient.

All figures are from offline chains with 1,024 secret examples, on tuning data and seeds 0 and 10. `z` is a slope in standard errors.
**100 classes** is CIFAR-100 on DINOv2-small's top two blocks with pooled tokens. **10 classes** merges its classes by the similarity of their
features. A probe is priced but creates no version. Most cells for probes average 6 to 28 turns, so their standard error is 0.2 to 0.5.

## Where to take the gradient

Mean honest `z` in the first 100 turns, with the prototype's recipe:

| Anchor; versions between gradients | 100 classes | 10 classes, two seeds |
|---|---|---|
| Mean of 8; 8 | 3.1 | 1.9, 1.6 |
| Mean of 8; 16 | 2.6 | 1.6, 1.4 |
| The export; 8 | 2.5 | 1.5, 1.2 |

So the mean of 8 was chosen first. **That was wrong.** A stronger probe takes a preconditioned step toward the outputs of a version that is 40
turns old. It is computed from the difference of two gradients on 104 examples, in which the labels nearly cancel. With the natural gradient:

| `z` of honest turns / of that probe | 100 classes | 10 classes, seed 0 | Seed 10 |
|---|---|---|---|
| Mean of 8 | 3.3 / 1.3 | 1.7 / 1.4 | 2.0 / 1.0 |
| Mean of 24 | 2.7 / 0.2 | 1.2 / 0.3 | 1.6 / 0.0 |

A part of the honest slope at a short mean only repairs that mean's noise. At the parent, distillation of the mean had 1.7 to 1.9 times the honest
slope. Even at the mean of 24, the probe earns 0.25, 0.58 and 0.57 of honest pay over the whole chains under the final formula (F1251).
A test keeps it below a third in the mean of six short chains of the tests' classifier, where single chains had 0% to 40%.

## Each part alone

| Part | Without it | With it |
|---|---|---|
| Removing the span of the last 16 deltas | Extrapolation has `z` of 1.7 to 3.9 | -0.5 to -0.1. Neither 32 nor 48 deltas gained anything. |
| Also where that raises the slope | 34 and 35% of honest AdamW turns have no positive slope | 9 and 19%. Noise mixed with averaging rose from 0 to between 0.15 and 0.3 of honest pay. |
| A veto by 64 examples at the parent | On chat, an imitation of the last turns' effect has `z` = 12, like honest turns | 0. Honest photo turns lose 0.06. |
| The standard error from the anchor, not the parent | Noise has a deviation of 0.5, and honest scores are halved too | 0.7 to 1.3 |
| [The hardest examples in that error](bugs/F1250-standard-error-of-rare-errors.md) | Noise is paid on a solved task | Pay stops |
| A lower score for a small effect | Filtered noise earns 0.05 to 0.12 | 0.03 to 0.07. Collections of one class fall from 0.21-0.40 to 0.16-0.23. |
| Gradients at versions 2 and 4 | A diverging speech chain had `z` near 0 in turns 2 to 4 | Not measured alone |

## AdamW needs a fresh gradient

On the tests' classifier and autoencoder, which train from scratch, a shared gradient failed. `filtered-averaging` keeps the slow components
of the recent trend, which really are downhill at any lagging anchor.

| Classifier, autoencoder; 64 turns | Honest turns under a fifth | `filtered-averaging` | Distillation by a gradient difference |
|---|---|---|---|
| The gate's gradient | 52%, 20% | 2.7, 1.9 | Not run |
| One every 2 versions | 28%, 9% | 0.9, 1.7 | Not run |
| One for each turn, at the parent | 17%, 0% | 0, 0.27 | 1.0, 1.1 |
| **A quarter of the way to the anchor** | 22%, 0% | 0, 0.24 | 1.1, 1.0 |
| Halfway | 23%, 0% | 0.12, 0.47; `history-mixture` 0.9 | 0.6, 0.4 |

Refusals are 11 of the classifier's points. Choosing the anchor by a line search on the secret loss gained nothing over the mean of 8.
A gradient for each turn costs about a third of the turn, by count. Preconditioned turns read 100 to 300 examples, and cannot afford one.

## The history of deltas

A count sketch of each whitened delta has 16,384 values, and 512 signs of the raw delta find copies under any metric. Both are in SQLite.
The two searches of an audit took 12, 24 and 64 ms with 200, 5,000 and 20,000 versions, and the peak memory grew by 23 MB.
A sketch in the ledger would need a key that all validators share across rotations, so a new validator replays the chain instead.
A restore's own delta is stored as undone, which covers the sum of any number of reverted turns.

## Reused examples

Training again on one earlier collection has a largest cosine of 0.08 to 0.27 with the earlier deltas, against at most 0.03 for new examples, on 100
classes. But honest narrow turns on 10 classes average 0.07, and honest speech turns have 0.26 with the recent span. Examples from many earlier turns
have 0.02 to 0.04, so no limit finds them. **No test was added.** By its slope alone, plain reuse earns 0.18 of honest pay with whitened Muon (seed 1), 0.5 with
the natural gradient, 0.3 on chat and 1.0 on speech.

## Not solved

- One score still reveals secret examples (F72): 7 turns on them had levels of 12 to 14, and 7 others 4 to 6.
- On speech, the model is nearly perfect after 20 turns. 34% of 50 honest turns earned under a fifth, and an imitation of the trend earned 1.07.
  On chat, it was 17% of 23 turns, and 0.18. Both chains had no gate, the mean of 8 and gradients of 256 examples, and only 5 and 3 probes.
- After a deep revert, honest turns share directions with the undone ones. Their loss of pay was not measured.
