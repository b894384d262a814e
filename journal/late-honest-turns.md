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
| After | 0.88 | 0.44 to 0.58, with the two changes below | 1.508 |
