# F1787: gaps of 60 to 90 s at 200M trained parameters (open, with a likely cause)

**Found by** [a run](../rate-on-separate-machines.md#all-200m-parameters) of `scenarios/full-size.toml` on 25 machines. Its first 17 versions took 21 s each, and then the gaps began. Its promises were not checked, and its logs are not in the repository.

**Repeated** [on eight cores](../where-the-time-goes.md), with the same number of weights, three contributors and smaller photos. It reached version 34 **without a violation of a promise**. Its own long gaps were waits for newcomers, so it did not reproduce those of 14 contributors.

| Suspect | Finding |
|---|---|
| A snapshot, metric, steering job or gradient at version 16 or 32 | No stall. Steering took up to 425 s, and no stack sample of a gate above 4.5 s waited for it. The validator downloaded no snapshot after version 0. |
| Too few newcomers, or [missed slots](F1541-missed-slots.md) | Unlikely. In `tests/scheduling/relay_model.py`, 14 newcomers with a median gap of 20 to 22 s had none above 54 s in four runs. With three, it gave gaps of up to 132 s, like the real run. |
| **Doubtful gates** | Likely. Honest gates took 1 to 13 s. The three slowest, at versions 20, 22 and 33, were evaluating the midpoint and the parent on growing samples. |
| A validator's memory | Possible. It reached 17.5 GB by version 5 and 20.7 GB by version 25, where [an earlier design](../full-size-run.md) needed 6.9. The memory of those 25 machines is not recorded. |

**The likely cause.** A clear gate takes 128 passes, and a doubtful one up to 1,536. Gates become doubtful [as the gains shrink](../validator-scaling.md#wrong-guesses), so the first versions have few.
With photos of 128 pixels, a pass [took 40 ms](../full-size-run.md#findings) on such a validator. So 1,024 to 1,536 passes take 41 to 61 s, and the rest of a handoff about 17. That is arithmetic, and not a measurement of those gaps.

**Tried.** No fix. Smaller samples weaken the verdict. Evaluating the parent's larger samples in advance would save up to 448 passes, and add them to every other gate's CPU time.

**Test.** `tests/validator/test_costs.py` counts the passes of 48 honest gates on a small model near a plateau. About a quarter exceed the 450 that fit the target's interval, so it is expected to fail.
