# Likely pay, and large collections

**Problem.** `status` and `check` showed only the mean reward, although pay grows with a turn's examples. The ledger had no record of a turn's size.

**Decision.** A submission reports its number of examples, to one significant digit. No rule reads it, so a false count earns nothing, but it can distort
forecasts. A forecast takes the 19 of the last 64 judged turns that are nearest in size, and scales each reward by the square root of the ratio of sizes.
These constants were not tuned. A fixed curve of pay against size was rejected unmeasured, because pay is relative to the network's other turns.

## Spreading

`benchmarks/offline_chain/pooled-tokens.toml` ran 44 CIFAR-100 collections of 104 to 461 photos, and two of 3,000 in one, 4 or 12 turns each.
Its 32 steps limit a turn, so in the first row part of each large collection stays unused.

| Examples per turn | Test accuracy, seeds 1-3 | Credits per 3,000 examples | Credits per other turn | Turns not accepted |
|---|---|---|---|---|
| 3000 | 57.5, 57.8, 58.2 | 54, 39, 81 | 20.2, 15.0, 18.4 | 1 |
| 750 | 61.3, 61.3, 60.7 | 152, 182, 145 | 13.3, 15.0, 16.4 | 0 |
| 250 | 60.5, 60.2, 61.3 | 240, 227, 165 | 11.3, 14.9, 17.6 | 3 |

Over the 453 forecast turns of those chains, 85% of rewards were in the predicted range, whose mean width was 45.
The mean prediction was 20.2 and the mean reward 16.2. The mean absolute error was 10.9, against 13.2 for the mean of recent turns.
