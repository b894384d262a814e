# Late honest turns and the slope

**Problem.** The [gate](fixed-cost-gate.md) scaled up to 5.6% of the honest turns of chat to 25% in their third block, and 3 of 90 photo turns on real processes in their seventh. The goal is 1% in every block.

**Decision.** The slope halves a delta above 0.5 standard errors, and refuses it above 5. It no longer selects 75 or 25%. Before, it selected 25% from 1 and refused from 2.

## The cause

These chains logged each test's value. They have seed 1, depth 10, 0.65 bits and 4,096 secret examples. Cells are the honest slopes' mean ± deviation, in the gate's standard errors. Negative is downhill.

| Turns up to | 100 | 200 | 300 | 500 | 700 |
|---|---|---|---|---|---|
| Photos | -5.7 ± 5.3 | -1.3 ± 0.5 | -0.8 ± 0.4 | -0.5 ± 0.4 | -0.3 ± 0.4 |
| `sign-flip` there | 2.1 to 3.5 | 1.1 to 1.6 | 0.6 to 1.4 | 0.4 to 0.9 | 0 to 0.5 |
| Chat | -6.7 ± 5.0 | -1.8 ± 1.4 | -1.2 ± 1.1 | | |
| `sign-flip` there | 1.5 to 4.0 | 2.7 to 5.1 | 1.5 to 3.2 | | |

The slope set every scale of 25%, and the bound on the mean none. **The mean must approach 0, and the deviation cannot:** the secret gradient has a sampling error, and the deltas of a chain that hardly moves sum to almost nothing.
So any limit within three deviations of 0 scales honest turns in the end. The deviation also differs by task, because collections are skewed in ways that the reference turns are not.

## The offline chain had another cap than a network

`measure_limits` encoded its reference turns with the network's bits, but did not record them. Validators supply them each time. The offline chain did so once, and then used 2.25 bits.
Its cap was therefore lower and its standard error larger than a validator's, which is probably why real processes scaled more turns. **All earlier offline chains at 0.65 bits have this fault, and so does the table above.** The limits now record the bits.

| Photos | Norm over the cap | Deviation of the slope after 700 turns | Test loss without a gate |
|---|---|---|---|
| Before | 0.99: nearly all were clipped | 0.33 to 0.38 | 1.512 |
| After | 0.88 | 0.44 to 0.58, also with rank 192 and an older gradient | 1.508 |

## The limits

These chains have seed 1, the metric of [rank 192](metric-rank.md), and a gradient that serves half of the chain's length, as on a validator that only gates.
The data has no more than 38,000 examples of chat, so the long chain has collections of 30 to 120, and updates of 32.

| Chat, turns up to | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| Honest slope: mean | -4.8 | -2.9 | -1.8 | -1.2 | -1.5 | -0.6 | -0.8 | -0.4 | -0.1 | -0.6 |
| Deviation | 2.5 | 2.2 | 1.6 | 1.9 | 1.6 | 1.4 | 1.5 | 1.4 | 1.5 | 1.2 |
| Maximum | -0.3 | 2.4 | 1.7 | 4.2 | 2.6 | 2.8 | 2.7 | 3.2 | 3.5 | 3.3 |
| Halved | 0 | 6 | 11 | 12 | 9 | 19 | 16 | 28 | 33 | 15 |
| Refused or at 25% | 0 | 0 | 0 | 0 | 0 | 0 | 1, as `harm` | 0 | 0 | 0 |

At a mean of 0, the limit is 3.3 such deviations, so about one turn in 2,000 would be refused. No chain of 5,000 turns was run.

Damage is the rise of the test loss over that of the honest turns alone, without a gate. Every tenth turn cheats. `diluted-ascent` had ascended the uncalibrated loss, mostly along the class biases, which the export refits.
It now ascends the gate's loss, and is fitted to each limit.

| Slope that refuses | Photos, `diluted-ascent` | Chat, in rotation with `small-ascent` and `sign-flip` |
|---|---|---|
| 2, with 25% from 1; lower cap, rank 64 | 2.2% | |
| 4; the same | 2.7% | |
| **5** | **2.1%** | 0.7% |
| 8 | | 1.1% |

**The fitted attack on photos just misses the goal of 2%, as it did with the earlier rule.** Its slopes stay below 3, so no limit that spares honest turns reaches it.

## Not built

- **No refusal at all.** Ascents on chat have slopes of 4 to 10 at a third of the cap.
- **A limit from the recent slopes.** It needs state in the validator, and cheaters would move it.
- **Token biases from all secret examples.** This is the best next step for text. The calibration stores at most 8M logits, which is a tenth of this chat's tokens, and fits no biases to a real vocabulary. One pass that sums each token's probabilities would need no such store.

| Calibration; 60 turns of chat after version 240, lower cap | Honest slopes | Maximum |
|---|---|---|
| Temperature, and biases from 8M logits | -0.9 ± 1.2 | 1.6 |
| Temperature alone, as with a real vocabulary | -0.8 ± 1.0 | 1.2 |
| Temperature, and biases from all logits | -0.8 ± 0.6 | 0.3 |

## On new seeds

These are `benchmarks.offline_chain.long_chain` at depth 10, with the cheaters of [the earlier chains](long-chains-of-rules-6.md), and pooled training with its earlier settings.

| | Photos, seed 102 | 103 | 102, with 1,024 secret photos | Chat, 102 | 103 |
|---|---|---|---|---|---|
| Turns | 767 | 770 | 792 | 333 | 333 |
| Operator alone | 27.6 | 27.9 | 25.7 | 40.1 | 40.6 |
| Mirelay | 60.6 (1.539) | 62.1 (1.522) | 59.8 (1.591) | 49.3 (2.064) | 49.8 (2.032) |
| Pooled | 64.3 (1.407) | 65.8 (1.376) | 65.6 (1.384) | 52.0 (1.922) | 52.3 (1.904) |
| Gap; share of the gain | 3.7; 90% | 3.8; 90% | **5.8; 86%** | 2.7; **77%** | 2.6; **78%** |
| Honest turns refused or at 25% | 0 | 0 | 0 | 0 | 0 |
| Scaled, in the worst block | 6 of 60 | 9 of 90 | 11 of 90 | 7 of 30 | 18 of 90 |
| Earning a fifth, in the worst block | 97% | 93% | 93% | **73%** of 30 | **81%** |
| Damage | 0.3% | 0.2% | | 0.4% | 0.1% |
| Recall of the relabelled class; without cheaters | 58; 53 | 69; 63 | 36 | | |

No chain paused. Each honest turn of the first was challenged, and none forfeited. A class has about 20 test photos. `small-sign-flip` earned up to 0.37 of honest pay in a block, and 1.46 in one with 1,024 secret photos.

**Pay on chat misses 85%.** Its levels have a mean of 4 and a deviation of 3.3, and the baseline is at most 5 below the usual level. Computed again with a margin of up to 8, every block had at least 93%, and no cheater's turn over 0.35 of honest pay.
That was seen only on these two seeds, and would end the first stage sooner in every task, so it is not adopted.

**Chat's gap is per turn, and not that of one pass.** The same number of examples in 1,030 small turns reached 51.1 (1.984), against 49.5 (2.065) in 300. They have 3.4 times the bits, and the services alternate more often.

## A converged model

`mirelay simulate scenarios/converged.toml --seed 102` paused at version 256, on real processes. Its test loss was 0.17, 0.23 and 0.21 at versions 100, 200 and 256. Three offline chains of that model paused between turns 218 and 262.
The pause is a random event, so the test raises the limit to 3 standard errors.

- With 1,024 secret examples, small models at a lower rate also paused between turns 179 and 380, while their loss still fell by about a tenth.
- Offline chains that ignored the pause raised their loss from 0.14 to 0.45 and 0.85 by turn 1,000, at the scenario's rate of 1. Trial turns select about 0.3 there. Their cohort's mean level stayed near 0.1, which is above one standard error. The cause was not isolated.
- A model with 4 hidden units diverged at that rate, from 6 to a loss of 50, although the gate refused most turns. The gate bounds only each turn.
