# F1491: the gate admitted the damage of a far too high fixed rate

**Found by** a [small run](../version-0.md#a-fitted-head-under-a-fixed-rate-f1490) in which four accepted turns raised the test loss by 47%.

**Cause.** We had blamed the limits that widen after refusals. That is the smaller part: with SGD at four times its rate, no turn was refused, and the first one doubled the loss.
Every limit is in units of reference turns, which train at the same rate. Validators steer only a preconditioned rate, so nothing corrected it.

**Fix.** `network init` and a recipe change with `--secret-data` train two turns of at most 16 steps on secret examples. If both raise the loss of 256 others by more than 25%,
and by two standard errors, the rate is halved and tried again. A rate that the operator specified is refused instead, and the error names one that passes.

Each cell is one offline chain of 40 honest turns on `mlp`, with tuning seed 11 and a version 0 of loss 0.486. It has the export's test loss, and the number of accepted turns.

| Rate | Before | A lower cap, to which clients scale their turns | **A lower rate** |
|---|---|---|---|
| SGD 0.05, the task's own | 0.447; 38 | 0.447; 38 | Unchanged |
| SGD 0.2 | 0.535; 40 | 0.506; 19 | 0.455; 37, at 0.1 |
| AdamW 0.01 | 0.676; 27 | 0.798; 10 | 0.438; 37, at 0.000625 |
| AdamW 0.05 | 2.173; 29 | 0.708; 4 | 0.447; 38, at 0.00078 |
| Muon 0.01 | 0.477; 37 | 0.477; 37 | 0.452; 39, at 0.005 |
| Muon 0.05 | 2.058; 24 | 0.567; 7 | 0.474; 39, at 0.00625 |

**What failed.** The lower cap halved the reference delta until it raised the loss by under 10%. A delta of a diverging turn is harmful at any length, so the gate refused most turns,
widened its limits, and accepted the rest. A limit on the head's loss was not built: on `recurrent`, single versions of an improving chain have twice the export's loss.

**Side effect.** The searched rate of `recurrent` was too high with seed 11. A quarter of it lowered the export's loss from 2.03 to 1.75.

**The gate's bound.** Since [F1701](F1701-norm-widens-harm-limit.md), one turn may raise the loss by at most half, or double it after 11 refusals, whatever the reference turns do.
On the tests' classifier, with a loss of 0.56 and an unchecked change of the rate, 40 honest turns gave:

| Rate; the task's own is 0.003 | Accepted before; after | Highest loss before; after |
|---|---|---|
| 0.02 | 38; 30 | 2.75; 1.77 |
| 0.05 | 40; 4 | 8.58; 1.85 |
| 0.2 | 29; 0 | 38.12; 0.56 |

**Still open.** Bounded rises add up, which an expected failure shows. The rate is not tested again as the chain converges, nor when an operator doubles
it without `--secret-data`. The original run, a fitted head under Muon, was not repeated, because `init` no longer creates that combination.

**A smaller batch passes too.** An independent, model-run test saw 10 refusals after `set-recipe batch_size=16` on `synthetic-images`, whose batch was 128. In our run, the trial of 16 steps lowered the rate to 0.015, and turns have 192 steps.
The gated trial refused 7 turns as `harm`, accepted the eighth under widened limits, and only warned. The gate then refused 9 stock turns, and the tenth raised the loss from 0.37 to 0.75. Five more were accepted, and ended at 0.64.
So the refusals were right, and the trial is too short. In another run, the command refused the same change.
An expected failure shows it on the tiny model, where most turns at the limited rate raise the loss by 26% to 40%. A trial of 192 steps alone did not make that test pass.

**A bound on the sum was tried, and rejected.** It refused a child that raises the loss to above a multiple of the loss at the gradient's anchor, the mean of up to 24 versions. On the tests' classifier:

| Multiple | Highest loss at a rate of 0.02, over the first | Of 100 honest AdamW turns at the task's rate, refused | Their export's loss |
|---|---|---|---|
| None | 2.62 | 10 | 0.037 |
| 1.5 | 1.19 | 27 | 0.048 |
| 1.25 | 1.19 | 45 | 0.068 |

It passes the expected failure, but the head of a healthy chain is that far above its mean too. A chain with `whitened-muon` was unaffected.

**Test.** `tests/validation/test_rate_limit.py`.
