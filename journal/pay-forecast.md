# Likely pay, and large collections

**Problem.** `status` and `check` showed only the mean reward, although pay grows with a turn's examples. The ledger had no record of a turn's size.

**Decision.** A submission reports its number of examples, to one significant digit. No rule reads it, so a false count earns nothing, but it can distort
forecasts, unless it is among the smallest or largest tenth, which they ignore (F1847). A forecast takes the 19 of the last 64 judged turns that are nearest in size, and scales each reward by the square root of the ratio of sizes.
These constants were not tuned. A fixed curve of pay against size was rejected unmeasured, because pay is relative to the network's other turns.

## Spreading

`benchmarks/offline_chain/pooled-tokens.toml` ran 44 CIFAR-100 collections of 104 to 461 photos, and two of 3,000 in one, 4 or 12 turns each.
It was not checked whether the limit of steps left examples unused in the first row. The last row includes two ordinary collections of 250.

| Examples per turn | Test accuracy, seeds 1-3 | Credits per 3,000 examples | Credits per other turn | Turns not accepted |
|---|---|---|---|---|
| 3000 | 57.5, 57.8, 58.2 | 54, 39, 81 | 20.2, 15.0, 18.4 | 1 |
| 750 | 61.3, 61.3, 60.7 | 152, 182, 145 | 13.3, 15.0, 16.4 | 0 |
| 250 | 60.5, 60.2, 61.3 | 240, 227, 165 | 11.3, 14.9, 17.6 | 3 |

Over the 453 forecast turns of those chains, 85% of rewards were in the predicted range, whose mean width was 45.
The mean prediction was 20.2 and the mean reward 16.2. The mean absolute error was 10.9, against 13.2 for the mean of recent turns.
This replay counted a turn of 3,000 as 2,048 examples.

Four turns gave about 3 points more accuracy than one, and 2.8 times the pay. Twelve gave no further accuracy. The client already takes further turns
with the examples that did not fit. It has no limit of its own on a turn's examples, so a network with long turns still loses this gain.

## Real turns

A run with 12 contributors online, one replica and one validator in one process, and 128 to 3,072 synthetic images per turn, completed 200 of 200 turns.
Of 184 rewards with a forecast, 164 were in its range. The mean prediction was 20.2, and the mean reward 18.5.
Of 197 waits with an estimate, from the client's start to its first step, 93 were in its range and 104 longer.
The median wait was 20.4 s, and the median range 0.0 to 20.4 s.

That range ended at the mean wait. With fewer tickets than calls, the queue is first in, first out, and the only modelled variance was that of the draw.
The range now includes the variance of the intervals between versions, and of their estimated mean.

| `python -m tests.contributor.forecast_accuracy N`, on shared cores | Waits in the range; longer | Median wait; median upper end, s | Rewards in the range | Mean prediction; mean reward |
|---|---|---|---|---|
| 12 online | 157; 43 of 200 | 16.9; 19.8 | 157 of 184 | 24.1; 20.5 |
| 30 online | 151; 49 of 200 | 11.5; 20.2 | 130 of 166 | 23.3; 19.7 |

The range is meant to hold eight of ten waits. An earlier try with 12 online, during which other programs halved the chain's rate, had 67 of 102
in the range and ended with the script's timeout. The forecast of pay is about 18% too high in both runs.
