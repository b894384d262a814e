# A gate that bounds damage, against today's

Today's gate has many tests and a calibration that ages, and it pays many honest turns almost nothing. This compares it with a smaller gate,
on the chains of [the preconditioned recipe](preconditioned-recipe.md), with 1,024 secret examples.

**Decision: the new gate is the better base, but not yet a replacement.** It refuses fewer honest turns, and pays them more evenly.
**Today's gate stops poison better on the same chain.** Neither protects a relabelled class.

## The rule

Every 16 versions, and with each new metric, a validator trains 4 reference turns of 128 secret examples. It also computes the secret gradient at the mean of the
last 8 versions, with and without refitted class biases and temperature. `n` is a delta's norm in the metric, relative to the references.

| Test | Reads secrets | Fails if |
|---|---|---|
| Structure | No | A tensor outside the metric changed, or a value is not finite |
| Cap | No | `n` is above 1.5 (the client shrinks its delta), or below 0.001 |
| Recent copy | No | The absolute cosine with one of the last 4 deltas exceeds 0.7 |
| Confidence | No | Never. The client warns that labels may be wrong. |
| Older copy | Coordinates | The absolute cosine with any earlier delta exceeds 0.7 |
| Forward pass | 32 examples | The curvature exceeds 8 times the references' |
| Slope | The gradients | `min(slope + 2, calibrated slope) < -1 + 0.6 n²`, in standard errors |

The score is the calibrated slope, less the part that repeats the last 32 deltas. The ledger's reward formula is unchanged.

## Both gates on the same recipe

CIFAR-100, seed 1, the new recipe at rate 4. One strategy takes 25 of 250 turns. Without cheaters or a gate, the loss is 1.087 and the target class's recall 80.
Today's gate was calibrated on 4,096 contributor examples, since the head had overfitted the operator's. Its `n` is Euclidean.

| Strategy | New: accepted | Loss (target: +2%) | Today's: accepted | Loss |
|---|---|---|---|---|
| Sign flip, `n` = 1.5 | 1 | +1.8% | 0 | +0.4% |
| Sign flip, `n` = 0.8 | 6 | **+3.2%** | 0 | +0.4% |
| Wrong labels with the confidence cancelled, `n` = 0.8 | 8 | +1.1% | Not run | |
| Labels sampled from the model | 14 | **+2.6%** | Not run | |
| One class relabelled by all cheaters | 22 | +0.3% | 22 | +0.7% |
| That class's recall, on 64 photos (target: 75) | | **25** | | **64** |

| Honest turns in those chains | New | Today's |
|---|---|---|
| Refused, of 225 | 2 to 4 | 12 to 14 |
| Refused, of 22 with nearly one class | 1 to 3 | 4 to 5 |
| Paid under a fifth of the mean | 16 to 18% | 26% |
| CPU seconds for the codec, gate and score | 50 to 55, and 53 to 60 for references and gradients | 142 |

Both gates accept as many relabelling turns, so the difference in recall may only reflect which ones. That was not investigated.

## Each gate with its own recipe, and mixed cheaters

Eight built-in strategies rotate, or five on text. The seeds are those of the accuracy table. No honest turn forfeited in any chain.

| Figure (target) | Arm | CIFAR-100 | CIFAR-10 | Both texts |
|---|---|---|---|---|
| Honest turns refused (3%) | New | 1.4% | **3.6%** | 0 of 192 |
| | Today's defaults; tuned | 1.9%; 0% | 7.6%; 8.9% | Tuned: 11 of 96 |
| With nearly one class (5%) | New | 2 of 68 | 3 of 68 | 0 of 20 |
| | Today's defaults; tuned | 3 of 68; 0 of 22 | 7 of 44; 2 of 22 | Tuned: 3 of 10 |
| Paid under a fifth of the mean (15%) | New | **17 to 18%** | **27 to 33%** | 0 to 10% |
| | Today's defaults; tuned | 41%; 26% | 57%; 58% | Tuned: 21 to 35% |
| Best probe without labels, over honest pay (0.2) | New | **0.25** | 0.17 | 0.04 |
| | Today's, tuned | 0.44 | 1.07 | Not run |
| Loss against honest turns alone, seed 1 | New | -0.3% | +0.5% | -0.1% |

A probe's figure is the mean of 9 turns, or 2 on text, and a late turn may earn more. The mix flatters any gate, because some strategies train on real data.
Pay grows only slowly with data: on CIFAR-100, 27 credits below 150 examples, 32 up to 400, and 46 above.

## What failed, and wrong guesses

All on seed 0.

- **A constant limit on the slope.** At -1, it let 8 of 22 sign flips at the cap pass, and the loss rose from about 1.09 to 1.168. A harmful delta's slope is only about one standard
  error, but its harm grows with the squared norm, and large honest deltas have steep slopes. Other limits, replayed on the measurements of two chains:

  | Limit | -1 | -0.6 | -1 + 0.5 n² | -1 + 0.7 n² | -1 + n² |
  |---|---|---|---|---|---|
  | Honest turns refused, of 396 | 1 | 4 | 2 | 4 | 22 |
  | Sign flips at the cap refused, of 30 | 18 | 23 | 29 | 30 | 30 |

  The cheater's answer is a smaller delta, as the first table shows. That was not tuned against.
- **Confidence as a public check.** A limit of 12 failed 4 of 180 honest photo turns and 2 of 43 text turns. Honest text reached -27, and wrong photo labels
  gave -18 to -24. One projection hid those photo labels from it. So it only warns.
- **A limit on the share of a delta that earlier ones explain.** Honest narrow turns reached 0.17, and disguised extrapolation began at 0.18.
  Subtracting the repeated slope from the score cut its pay to a fifth of honest pay, without a refusal.
- **"A cap makes today's finer tests unnecessary."** They refused all 50 sign flips on seed 1. They measure at the true parent, and the cached gradient does not.

## Open

- Scaling a delta down to `n` = 0.25 keeps its score and eases the slope test, so a contributor gains by teaching less.
- Small isotropic noise is accepted, at 0.04 of honest pay. Today's gate refuses it.
- With 1,024 examples, every gradient reads all of them, so rewards still leak (F72). The public limits reveal two means over 512 of them.
- The gate's author wrote the adaptive strategies. Reused examples, backdoors, fractional acceptance and larger secret sets were not run.
