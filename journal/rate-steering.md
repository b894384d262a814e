# Steering the learning rate

The best rate of the [preconditioned recipe](preconditioned-recipe.md) is about 4 on photos and 1 on text, so no default fits both.

**Decision: validators steer it.** Every 8 versions they fit a parabola to the secret loss at the head, 8 versions earlier, and the midpoint.
With its minimum at `s`, where 1 is the head, the rate is multiplied by `clip(s / 0.55, 1/2, 2)`. At version 0, three discarded trial turns on
128 secret examples do the same. So a start up to 8 times too high is corrected before any contributor trains, and no accepted delta is rescaled.

| Accuracy (final rate), seed 1, depth 4, no gate | Start 4 times too low | Start at 2 | 4 times too high |
|---|---|---|---|
| CIFAR-100, fixed; 68.5 at the tuned rate of 4 | 65.3 | | 1.1, diverged |
| CIFAR-100, steered | 67.7 (3.5) | 67.8 (3.2) | 68.0 (3.5) |
| Fortunes, steered, around the manuals' tuned rate of 1.2 | 29.4 (1.1) | 29.5 (1.1) | 29.5 (1.0) |

Steering removes the dependence on the start, but ends 0.4 to 0.7 points below the tuned fixed rate. Its three forward passes cost a third of the contributors' training time on photos.
With mixed cheaters and the gate, seed 1 ended at rates of 3.0, 3.8, 1.3 and 1.1 on the four workloads, against 3.2, 3.3, 1.4 and 1.1 without either.

## What failed

CIFAR-100, seed 0.

| Rule | Accuracy (final rate) | Fixed rate of 4 |
|---|---|---|
| Target 0.67, and 0.92 at first; the square root of the ratio every 4 versions; from `init`'s version 0 | 64.7 (1.2) | 66.9 |
| Target 0.6, from 1 | 67.1 (1.6) | 68.2 |
| **Target 0.55,** from 16 | 68.0 (3.0) | 68.2 |

The head's best rate is below the export's, because averaging removes the noise of large steps. The target was not tried below 0.55.

## Open

- A chain that no longer improves has `s = 0.5` at any rate, so its rate falls by about 9% every 8 versions, without end. No chain here exceeded 268 turns.
  The product needs a floor, and a test of thousands of turns.
- One measurement moves the rate by at most a factor of 2, but nothing bounds the product of many. No cheater aimed at the rate.
