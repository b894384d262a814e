# F951: one turn with stale BatchNorm statistics stopped the chain

**Found by** an independent, model-run test of buffers.

**How it showed.** A cheater trained honestly, added about 1.6 typical norms to one row before a BatchNorm layer, and left its running statistics unchanged. The gate accepted the turn.
Every honest child then failed the self-check with `buffer_change` (4.23 against a limit of 1.95 on a classifier, and 7.15 against 4.67 on `masked-tokens`).
Each stock contributor paid 3 fees and exited, and no version followed.

**Cause.** The limit applies to the change from the parent's buffers, and is logarithmic. `shrink_delta` only scaled that change linearly, by no less than 0.25.

**Fix.** If no factor fits, `shrink_delta` clips each element of each float buffer to its limit, and tries the factors again. Later turns apply the rest of the change.
A turn that passed before, scaled or not, has the same result. The gate and the ledger are unchanged.
The encoded result passes the self-check again before it is submitted, so no exact check can reject it.

**Measured.** On real processes, with each of the two models, all 8 turns after the cheater's were accepted.
Offline, the gate accepted 35 such turns with rows of several sizes, and all 210 honest turns that followed them. Eleven of those needed clipping, each directly after the cheater's turn.

**Cost.** A clipped turn keeps at most 0.81 of its delta. The cheater's turn is still accepted, and some later turns are scaled down, to as little as 0.23.
A contributor with an earlier release still withdraws until an upgraded one has moved the statistics.

**Test.** `tests/validation/test_public_checks.py`.
