# Training version 0

## Problem

Version 0 was the last of the calibration's skewed turns. With 2,048 examples those turns reuse each one
several times, and with many more they skip most. Either way the operator could train a better model
alone, so the first contributors were paid for repeating that work.

## Options

Test loss and accuracy on the real-data scenarios with 2,048 examples, seed 10. Each row trains at the
recipe's constant rate, and shows a moving average of the weights at its best loss.

| | Classification | Fine-tuning |
|---|---|---|
| Continue from the calibration's weights | 1.631, 45.4% | 1.013, 67.4% |
| **Start again from the initial weights** | 1.558, 45.6% | 0.922, 67.4% |
| The same, with the recipe's distillation | 1.527, 46.7% | 0.988, 69.4% |
| The same, at 0.3 of the rate, for 16 epochs | 1.611, 43.8% | |
| The same, without early stopping, for 16 epochs | 1.591, 46.3% | 1.094, 70.6% |
| The same, without early stopping or averaging | 1.760, 43.6% | 1.489, 65.7% |

I expected continuing to win, since it has more steps. It loses, presumably because those weights have
already overfitted. Distillation toward an untrained head helps one loss and hurts the other, and needs a
copy of the weights, so it is off. Stopping by loss gives up 1 to 3 points of accuracy against overconfident
weights. I kept the loss, because the gate and the pay measure it and every task has one.

The plan was to calibrate on a held-back part after training on the rest. It was not built: the
calibration's turns read about 9,000 examples, so a typical operator would hold back everything. Calibrating
first leaves the limits unchanged, and they must hold for thousands of versions anyway.

Early stopping reads 1,024 secret examples, so that no training example is lost. It selects among about
ten candidates, which makes the printed loss slightly optimistic. The budget is converted to steps, so a
given `step_count` fixes it on any machine.

## Result

Seed 11, before the later changes to the recipe and the gate. The turns ran offline through the real gate,
which refused none of the 96 from either start.

| Test loss | Old version 0 | New | Export after 24 turns, old | New | Calibration; training |
|---|---|---|---|---|---|
| Classification | 1.761 (38.6%) | 1.567 (46.2%) | 1.527 | 1.454 | 87 s; 69 s |
| Fine-tuning | 1.147 (62.6%) | 0.980 (65.3%) | 0.885 | 0.857 | 166 s; 58 s |
| Masked photos | 0.1960 | 0.1843 | 0.1846 | 0.1813 | 127 s; 221 s |
| Text | 2.207 (44.4%) | 2.028 (47.5%) | 1.754 | 1.751 | 90 s; 61 s |

The lead shrinks as contributors add data, and on text it is gone after 12 turns. The first four turns
earn only 2 to 8 credits, because they start from averaged weights. With ResNet-18 and turns of 24 steps,
version 0 rose from 51% to 76%. Eight steps of the `large` preset with AdamW peaked at 6.0 GB; a whole run
was not timed.

Simulations give the same version 0 to the network and to both baselines. Synthetic scenarios skip this
training, because their operator has unlimited data.
