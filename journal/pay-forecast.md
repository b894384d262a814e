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
