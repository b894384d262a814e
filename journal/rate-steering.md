# Steering the learning rate

**Replaced by a [fixed rate](fixed-rate.md), because steering held it too high for a long chain.**

The best rate of the [preconditioned recipe](preconditioned-recipe.md) is about 3 on photos and 0.7 on chat and speech, so no default fits all.

**Decision: validators steer it.** Every 8 versions they fit a parabola to the loss of 256 secret examples at the head, 8 versions earlier, and the midpoint.
Its minimum is at `s`, where 1 is the head, and `c` is its second derivative over the lowest loss.

| Case | Multiplier, clipped to 1/2 and 2 |
|---|---|
| `s > 0.62` | `s / 0.62`, or 1 if `c >= 0.7` |
| Otherwise | `min(1, (0.35 / c) ** 0.25) * min(1, (s / 0.35) ** 0.5)` |

A plateau has `s = 0.5` at any rate, so the prototype's `s / 0.55` lowered the rate without end. `c` measures the noise of the steps instead: at relative rates of
1, 2 and 4 it was about 0.08, 0.25 and 0.7, with accuracies of 62.8, 66.3 and 67.2. Near the best rate it was mostly 0.2 to 0.8 on all four workloads.

| Workload, depth 4, no gate | First rate | Last rate | Accuracy | Best fixed rate, without the codec |
|---|---|---|---|---|
| CIFAR-100 | 2.0, from trial turns | 3.5 | 63.6 | 63.7 |
| The same, about 4 times too low | 0.55 | 4.1 | 63.2 | |
| The same, about 4 times too high | 9 | 4.0 | 62.1 | |
| 10 classes, head multiplied by 0.4 | 1.5 | 2.3 | 57.7 | 58.3 |
| The same, by 0.5 | 1.0 | 2.2 | 56.4 | 57.1 |
| Speech | 0.75 | 0.89 | 69.2 | 70.3 |
| Chat | 0.55 | 0.74 | 55.6 | |

The ledger bounds the product of all multipliers to between 1/32 and 8, whatever cheaters do. AdamW and Muon keep their search: steering them was not measured.

## What failed

- **A first rate from one trial turn's `s`.** An unskewed turn at depth 1 tolerates far more than a chain: speech got 6.8, and diverged.
  Trials now aim at `c = 0.04`, and can at most double the rate. Good rates had 0.01 to 0.07.
- The prototype's targets, on CIFAR-100:

| Rule | Accuracy (final rate) | Fixed rate of 4 |
|---|---|---|
| Target 0.67, and 0.92 at first; the square root of the ratio every 4 versions; from `init`'s version 0 | 64.7 (1.2) | 66.9 |
| Target 0.6, from 1 | 67.1 (1.6) | 68.2 |
| **Target 0.55,** from 16 | 68.0 (3.0) | 68.2 |

The head's best rate is below the export's, because averaging removes the noise of large steps. The target was not tried below 0.55.

## Open

**Late in a long chain the rate was a random walk (F1213).** An MLP ran 2,000 turns on 127 repeated collections of Fashion-MNIST. For 450 turns its rate stayed
between 0.6 and the upper bound of 2.4. Then it ranged over the ledger's whole interval, down to 0.01 and up again. The export ended at 88.9%, against 85.5% after 60 turns,
but its loss at 0.455 against 0.417. Repeated data overfits, so some reductions were right. At a small `c`, however, `s` is probably mostly sampling noise.
Steering now [requires significant evidence](bugs/F1213-wandering-rate.md).
