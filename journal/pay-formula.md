# From a score to a reward

At most 15% of honest turns should earn under a fifth of the mean, and no strategy without data more than a fifth. With an honest slope of 1.5
standard errors, these two targets nearly exclude each other. [pay-score.md](pay-score.md) describes the chains.

**Decision: the square of the level, with a minimum, and steeper shapes as the signal falls.** The square grows about in proportion to the examples.

Replays of 200 turns, without a gate. Cells are the percentage of honest turns under a fifth / the pay of standard normal noise in percent.

| Reward | 100 classes | 10 classes, seed 0 | Seed 10 | 1,024 examples over the mean |
|---|---|---|---|---|
| Linear | 9 / 19 | 10 / 27 | 11 / 31 | 2.3 to 3.0 |
| Square | 25 / 7 | 24 / 14 | 27 / 17 | 4.0 to 6.2 |
| Linear above 1 standard error | 25 / 7 | 41 / 12 | 46 / 15 | 3.0 to 5.0 |
| Linear above an adaptive threshold | 18 / 12 | 37 / 13 | 48 / 15 | 2.6 to 4.4 |
| The same with a minimum | 8 / 15 | 11 / 16 | 23 / 15 | 2.8 to 4.7 |
| Square with a minimum and an adaptive threshold | 11 / 11 | 18 / 16 | 31 / 17 | 3.6 to 4.3 |
| **With an adaptive exponent first** | 11 / 11 | 12 / 17 | 19 / 16 | 3.6 to 4.8 |

The linear reward with a minimum paid the median turn only that minimum on 10 classes.

## No decoys

The plan was to measure decoy deltas in the steering job. A slope in standard errors makes them unnecessary for noise: the ledger has a table of the normal
distribution, and the recent scores. It needs no further state, and publishes nothing new. It cannot notice a strategy with a positive mean slope, which decoys could.

## Wrong guesses

- **Noise may earn 18% of the mean.** On the product's chain, that suspended pay after 100 turns, while every probe earned 0, because the gate refuses most
  noise. 23 to 43% of honest turns earned under a fifth. With 33%, a lower threshold and the next change, the same nine chains gave 6 to 27%, including 1 to 9% of refusals.
  Replaying a chain of 1,000 turns with 17% lowered the pay of probes by at most 0.05.
- **High scores follow the examples.** Early speech and chat turns range from 2 to 140 standard errors, depending on their parent. Half earned under a fifth.
  A square root above 4 and the lower threshold made that 38% and 17%.
- **The mean square is a good scale.** Three accounts with five times the honest score cut honest pay from 22 to 6. So the scale limits each level to twice the median.
- **Thresholds can rise without limit.** If few turns exceed one, chance selects it, and noise earned 0.36 to 0.52 of honest pay in a simulation. Pay is suspended instead.

## Results with the gate

Seeds 1 and 2 tuned nothing. The last column is the highest mean of 9 to 13 strategies, with 15 to 22 probes each, so chance inflates it.

| CIFAR-100 | Secret examples | Turns | Under a fifth | Best probe over honest pay |
|---|---|---|---|---|
| Two blocks, seed 1, before F1250 was fixed | 1,024 | 200 | 12% | 0.10 |
| Seed 2 | 1,024 | 200 | 11% | **0.41**, self-training |
| A head, 40 photos a turn, seed 1, in periods of 200 turns | 1,024 | 1,000 | 5, 13, 24, 20, 23% | **0.25, 0.34, 0.37, 0.36, 0.37** |
| The same | 16,384 | 1,000 | 7, 9, 9, 10, 15% | 0.15, 0.19, 0.12, **0.21, 0.45** |

The last two figures are from `history-mixture`. Gradients are then 19 to 31 versions apart, more than the 16 deltas that the score removes, which may be the cause.
The head's honest slope stayed near 1.5 with 1,024 examples, so the ledger reported nothing. The target for strategies without data is **missed**.
