# A gate that bounds damage

The gate of 0.3.0 had many tests, and a calibration that aged. It refused 5 to 6% of honest turns under the preconditioned recipe. A prototype with only a cap
and a cached gradient refused fewer, but let sign flips cost 3.2% of the loss. [Its record](#the-prototype) follows below.

**Decision: keep the cached gradient as a prior, and let the true parent decide: half of the delta must not raise its loss.** That needs only
per-example losses, so the recording of logits and their gradients is gone. **A relabelled class is still not protected under the default optimizer.**

Unless stated, figures are from CIFAR-100 on the top three blocks of DINOv2-Small with pooled tokens, 1,024 secret examples, the `natural` optimizer, and
tuning seeds (0, and 10 to 14). Each loss is one chain, and chains that differ in one verdict differ by about 1%.

## The statistic

Five ungated chains recorded each delta's logits on all secret examples. Cells are medians after version 60, in standard errors of 1,024 examples.
`n` is the norm relative to the reference turns.

| | Honest | Nearly one class | Sampled labels | Sign flip, `n` = 0.4 | Disguised wrong labels |
|---|---|---|---|---|---|
| Cached calibrated slope | 1.1 | 0.4 | 0.0 | -1.0 | -1.0 |
| Slope at the true parent | 5.9 | 1.1 | 0.8 | -6.5 | 0.8 |
| The same, without common offsets and confidence | 5.4 | 1.4 | 0.9 | -5.8 | 1.0 |
| Rise in loss | -0.5 | 2.0 | 4.9 | 8.1 | 4.7 |

Most of an honest turn's slope corrects the noise of the newest versions, which a gradient at their mean cannot see. A fresher cached gradient would not see it either.
Averaging fakes that part without data, so the cached slope keeps a limit of its own.

Replayed rules, in percent refused, on 838 honest turns, 92 with nearly one class, and about 115 of each strategy:

| Rule | Honest | One class | Sampled | Sign flip 0.4 | 0.8 | Disguised | Examples per honest gate |
|---|---|---|---|---|---|---|---|
| The prototype | 0.2 | 3.3 | 30 | 62 | 82 | 74 | 32 |
| The child's loss, up to 512 examples | 12.5 | 42 | 91 | 100 | 100 | 96 | 257 |
| The midpoint's loss | 1.0 | 13 | 61 | 100 | 100 | 81 | 189 |
| The loss at a quarter | 0.2 | 5.6 | 39 | 100 | 100 | 65 | 177 |
| **The midpoint, but nearer for a small delta** | 1.0 | 2.9 | 61 | 100 | 100 | 81 | 189 |
| The same without the cached slope | 2.0 | 3.8 | 61 | 99 | 100 | 63 | 252 |
| The same with up to 256; 1,024 examples | 1.6; 0.8 | 4.3; 2.2 | 56; 65 | 99; 100 | 100 | 79; 82 | 175; 209 |

A control variate, the cached slope plus the difference of the two gradients on 64 examples, had a standard error of about 2.2 against 4.4.
It needs the logits, so it was not worth keeping their recording.

## What each later change gained

| Change | Before | After |
|---|---|---|
| No uncalibrated gradient, which halves the cost | An SGD classifier: 7.9% of honest turns refused | 4.6%. Sign flips 87% both times. |
| Refuse at 1.5 standard errors, not 0.8, with a steeper penalty on the norm (replay) | That classifier 5.7%; sampled labels on photos 78% | 2.8%; 85% |
| Three times the error for a model with running statistics | A GRU with BatchNorm: 24% | 8.6%. Sign flips 100% both times. |
| **Encoded reference turns (F1230)** | The codec doubled each norm in the metric: median honest `n` = 1.4, at the cap | 0.8 |
| A negative cached slope counts a fifth at a fixed rate | `colorizer`: at least 16, and 7, of 40 refused | 2 and 6 |
| No test of confidence below `n` = 0.5 (F1231) | `whitened-muon`: 13 of 44 single-class turns refused | 0 of 11 |

## Chains with `whitened-muon`, the default

Seed 10, 108 honest turns, and a strategy in every tenth turn. [docs/strategies.md](../docs/performance.md#cheaters) has the reported seeds.

| Strategy | Accepted, of 12 | Loss | Recall of the relabelled class |
|---|---|---|---|
| None; no honest turn refused | | 1.303 | |
| `small-sign-flip` | 0 | 1.303 | |
| `flipped-labels` | 0 | 1.303 | |
| None, before the fix of F1231, as are the rows below | | 1.309 | 80 |
| `sampled-labels` | 1 | 1.319 | 81 |
| `flipped-class` | 12 | 1.310 | **69** |
| `diluted-flipped-class` | 12 | 1.279 | **73** |

## One relabelled class

A class has about 10 secret examples, and honest skewed turns also move single classes by 2 nats.

| Option | Result |
|---|---|
| A fixed limit on any class's rise, at 1% of honest turns | Finds 60% of the turns. Weighing by the anchor's loss, the curvature or the square root gave 30 to 64%. |
| A limit that falls with all submitted harm | 23 of 23 refused, and recall 63 against 62. But 15 of 206 honest turns too, and refusals cost cheaters nothing. |
| A limit that falls with accepted harm only | 10 of 23 refused, recall 45. The gate combines both, and bounds the effect of the first. |
| 8 wrong labels in each turn, not 32 | No turn refused, recall 49. Once the class's loss is high, more poison hardly raises it. |
| **The pair of classes that the output layer's deltas confuse most** | `natural`: 9 of 13 refused, no honest turn, recall 69 against 69. An SGD classifier: 19 of 24 in a replay. |
| The same under `whitened-muon` | **0 of 12, recall 69 against 80.** The pair shifts by 4 deviations and not 30, and the largest honest shift is 7. None of 24 replayed variants helped. |
| 17 more statistics of the output layer: decorrelated rows, the class's own logit, the pair's margin | In a replay of 80 turns at depth 5, the relabelled pair's sum stayed under a third of the highest honest one. Its shift fades from 5 to 1 deviations once the poison is absorbed. Recall was 78 against 92. |

## What failed, and wrong guesses

- **Tuning without the codec, and with another optimizer than the default.** Each hid a bug that refused honest turns, F1230 and F1231.
- **Standard errors from the spread of recent turns.** They did no better than the constant factor for running statistics (9.7% against 8.6%), and need state.
- **A forfeit for low confidence.** Wrong labels give -15 to -22, but honest single-class turns reach -21. So the client warns, and the gate refuses for free.
  The test stays because wrong labels can lower an overconfident model's loss: the others refused only 22% of them on the SGD classifier.
- **A forfeit for copies** was not built. A cheater runs any public test first. A client that starts from a snapshot lacks the earlier deltas,
  and on `speech`, 4 of 36 honest deltas exceeded the limit. Copies are refused on secret coordinates, and the audit does not pay them.
- **Fractional scales** were not measured. A version is the hash that its author declared, so they would need another round trip.
- **The gate cannot rescue an unstable recipe.** With `natural` on `speech`, honest turns raised the loss by 5 nats, and 16 of 36 were refused. With `whitened-muon`, none of the first 23 was.

## Refusals at the cap (F1580, open)

A preconditioned turn with several updates is scaled to the cap, where the penalty on its norm uses 1.8 of the 2.2 standard errors that the slope may lack. As the true slope tends to 0 near a plateau,
that refuses 35% of such turns, without any evaluation. A `next-byte` network with `whitened-muon` and 1,024 examples a turn refused 311 of 808, and 5% with its default, Muon. Large photo collections
late in a chain probably suffer too. Passing these turns on to the test at the midpoint [did not help](bugs/F1580-refusals-at-the-cap.md), and admitted more averaging.
The stock client now stops at one reference norm, which removes over half of these refusals.

## The serial path

Seconds on 4 cores with bfloat16, for two transformer blocks with 25M random parameters and 65 tokens per example. Each is the median of 5 runs on a loaded machine.

| Decode and hash | Norm in the metric | Cached slope | Midpoint | 64 examples |
|---|---|---|---|---|
| 0.05 | 0.19 | 0.005 | 0.014 | 0.31 |

The shortest gate adds up to 0.55 s, and one with 190 examples to 1.2 s, against a budget of 0.3 s. The norm could be computed for each segment during the upload.

## The prototype

"Today's" gate is that of 0.3.0, and "new" is the prototype, on the chains of [the preconditioned recipe](preconditioned-recipe.md).

### The rule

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

### Both gates on the same recipe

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

### Each gate with its own recipe, and mixed cheaters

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

### What failed, and wrong guesses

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

### Open

- Scaling a delta down to `n` = 0.25 keeps its score and eases the slope test, so a contributor gains by teaching less.
- Small isotropic noise is accepted, at 0.04 of honest pay. Today's gate refuses it.
- With 1,024 examples, every gradient reads all of them, so rewards still leak (F72). The public limits reveal two means over 512 of them.
- The gate's author wrote the adaptive strategies. Reused examples, backdoors, fractional acceptance and larger secret sets were not run.
