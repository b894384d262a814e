# F109: damage inside real training is paid (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** On the tests' classifier, a full turn earns 51, `training-with-noise` 48, `training-with-rollback` 15 and `repeated-quarter` 28.

**Cause.** The training outweighs the damage, so the turn looks like a weaker honest one.

**Tried.** Lowering the harm at which the score reaches zero, from 0.2 standard deviations to 0.1 and 0.05. No strategy lost even one credit over 8 probes, and honest turns
without pay rose from 3 of 40 to 5 and 12. [reused-data.md](../reused-data.md) has six other scores.

Pay by the measured loss of the mean of 8 versions' weights was replayed on seed 81 of six tasks and the tests' classifier. Cells are the share of the pay that remains.

| No pay unless that loss falls | Honest | `training-with-noise` | `training-with-rollback` | `repeated-quarter` |
|---|---|---|---|---|
| At all | 0.81 | 0.89 | 0.85 | 0.84 |
| By two standard errors | 0.58 | 0.74 | 0.52 | 0.35 |

It costs honest turns about as much as these cheats, and was not kept. A turn with net benefit cannot be told from an honest one on fewer or noisier examples by its benefit alone.

**Test.** `tests/validation/test_incentives.py::test_damage_inside_training_is_not_paid` is expected to fail.
