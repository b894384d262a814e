# F1961: one unusually good version stopped the chain for good

**Found by** an independent, model-run test of the fix of [F1701](F1701-norm-widens-harm-limit.md), which caused it. No release had it.

**Symptom.** On a regression task with little noise, one honest turn at a tenth of the rate lowered the loss from 0.0007 to 0.0002. The gate then refused 24 of 24 stock turns as `harm`, and both clients exited.

**Cause.** The bound on harm never exceeded the parent's mean loss, however long the stall. Every turn at the recipe's rate returns to that rate's noise floor, which was more than twice that loss.

**Fix.** From the second refusal on one parent, a turn above the bound is compared with a reference turn, which the gate trains on that parent and evaluates on 256 other secret examples.
The bound is at least a multiple of that turn's harm, which grows to 2 at 11 refusals. The submission still affects nothing. A challenge that would find harm trains the same turn, and requires 5 times its harm,
so that a turn which the gate accepted does not forfeit after another validator's rounding.

**Rejected by reading.** Without the cap of half the mean loss, the bound would still follow limits from an earlier version. The grandparent's loss is no baseline after two good versions.

**Result.** In one run of the reproduction, the chain went on after 6 refusals, and 5 of the first 19 stock turns were accepted. Both clients kept running.

**Cost.** One turn of training on the validator for each stalled parent, shared with [F1960](F1960-honest-turns-after-a-revert.md), and one for each test of a challenge that finds harm.
At a far too high rate, a stalled gate admits twice the harm of honest training, also from a cheater ([F1491](F1491-harmful-fixed-rate.md)).

**Tests.** The three tests with a reference turn in `tests/validation/test_harm_bound.py`.
