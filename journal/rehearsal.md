# Rehearsing a specification

## Problem

An operator wants to know what contributors will add before paying them, but has no examples that are new
to version 0.

## Design

The rehearsal trains a second model on a quarter of the examples, and relays the others as disjoint skewed
collections. 2,060 examples give only 7 turns, so it repeats with new collections until 32 turns are judged.
`OfflineChain` applies the real codec, self-check, gate, score and reward, and the gate's benchmark extends it.
Starting real processes would need several cores for the same verdicts.

The error is extrapolated from version 0 as a power law of the example count.

| Exponent | Result |
|---|---|
| From training alone on a quarter and on everything | Too high: +21 points for classification, where the network gained 7.9 |
| A range from that one to the relay's | The first three networks below ended in its lower half, or under it |
| **The relay's, halved and doubled for a range** | Chosen on those three, and checked on two more |

## Against real networks

The gain in accuracy over version 0 in points, as predicted / measured. The ResNet network had the rehearsal's
examples, and the others had another sample of CIFAR-10. The last two ran after the method was fixed, with a
new seed and a newer recipe and gate. Bold values are outside the range.

| After turn | 10 | 29 | 66 | 141 |
|---|---|---|---|---|
| Classification | 2.0 / **-0.2** | 3.8 / **1.8** | 5.7 / 5.2 | 7.4 / 7.9 |
| Fine-tuning | 1.8 / 2.2 | 3.6 / 4.4 | 5.2 / 6.5 | 6.7 / 10.2 |
| ResNet-18 | | 3.5 / 1.9 | | |
| Classification, check | 2.0 / **-0.2** | 3.9 / **0.9** | 5.7 / 4.0 | |
| Fine-tuning, check | 2.2 / **1.0** | 4.2 / **1.8** | 6.0 / 6.1 | |

So the first 30 turns are overestimated by up to 3 points, and the later figures were in range.

| Per turn, predicted / measured | Failures | Credits | Validator CPU seconds | Seconds |
|---|---|---|---|---|
| Classification | 0 of 35 / 0 of 235 | 25 / 16 | 0.60 / 0.81 | 1.25 / 0.88 |
| Fine-tuning | 0 of 35 / 0 of 215 | 20 / 16 | 0.42 / 1.15 | 1.25 / 1.09 |
| ResNet-18 | 0 of 35 / 0 of 29 | 15 / 7 | 1.5 / 2.2 | 2.5 / 5.0, with a short queue |
| Classification, check | 0 of 35 / 0 of 66 | 11 / 21 | 0.50 / 1.37 | 1.25 / 0.97 |
| Fine-tuning, check | 0 of 35 / 0 of 66 | 23 / 18 | 0.91 / 0.71 | 1.25 / 1.00 |

The rehearsal times only the gate and the score. Real validators also decode versions and evaluate
exports, and four of these networks had two. No real honest turn failed, so the prediction of failures is
confirmed only at zero.

On one thread of a loaded machine the command took 40 s for `examples/network.toml` with 8 turns, 4 to 5
minutes for the two scenarios' models, and 18 minutes for ResNet-18.

## Removed after 0.5.0

An independent, model-run trial rehearsed DINOv2-small with 300 training photos, and then ran eight real turns. The command predicted
800 credits with the range "800-800", and the turns earned 194. So few examples give a relay of one turn, which was repeated, and the first
turn of every chain earned `max_reward`.

| Option | Why not |
|---|---|
| Omit each relay's first turn | With 300 examples, no turn remains. |
| Refuse a relay of under about 30 turns | That needs 10,000 labelled examples, and an operator who has them is not the one who needs a forecast. |
| Keep only the accuracy | It was outside its own range in 5 of the 9 measurements up to turn 29. Its power law was never tested beyond 141 turns, and chains of 700 turns behave differently. |
| **Delete the command** | Chosen. `init` still runs trial turns on `OfflineChain`, and prints the upper bound of the cost, which is `max_reward` for each turn. |
