# F63: negligible deltas lowered the scale of pay

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** One account submitted 56 deltas of 0.2% of an honest norm. The last 40 earned up to 17 a turn, against 33 for honest turns.

**Cause.** Two scales followed the latest turns, whoever made them: the score's curvature floor, and the ledger's `full_pay_score`.

**Fix.**
- The floor uses at least half of the calibrated curvature: the warm-up's lowest at a typical norm, scaled by the learning rate and the parent's gradient.
  The median of honest chains was 0.84 to 4.5 times that curvature, on six tasks with seed 71.
- A turn below 1% of that curvature earns at most the minimum, at any `full_pay_score` and with any number of accounts.
- Under rules version 3, `full_pay_score` uses 32 scores of the last 256 versions, with a quota per account. After 32 honest accounts, 11 accounts
  with 100 consecutive turns do not lower it. The quota alone let 28 accounts with one turn each lower it for 256 versions of a small network. So a reward is also
  capped by the higher of those from the last 32 scores and from all 256. Raising the scale takes high scores from 4 accounts, or in a quarter of all 256 versions.

**Rejected by reasoning.** The floor alone: the ledger's scale would follow the smaller scores. Scores that never expire: honest scores of the
tests' classifier fall by a factor of 50 in 100 versions, so accounts that have left would hold the pay of the rest at the minimum.

**Cost.** Replayed on stored outputs, the mean honest pay did not change in its first decimal on any of the nine tasks (seed 72, 40 turns, one
account each). Seed 72 and `resnet` were not used for tuning. In networks where nearly every collection has one class (Dirichlet 0.01, seed 71), it fell from
13.9 to 3.6 on the MLP and from 19.4 to 11.7 on classification, and by at most 0.2 on four other tasks. Those turns had been paid by the same effect.
Those replays predate the cap, which lowers a reward only if the balanced scores are below the latest.
When many accounts leave and few continue, the scale lags by up to 256 versions; that was not measured. Each audit's entry reads 256 turns.
A calibration of the first release has no curvature, and gets only the quota until `network recalibrate`.

**Still open.** A negligible delta earns the minimum of 2 ([F70](F70-paid-without-new-examples.md)). [F291](F291-majority-of-accounts.md) has the quota's limits.

**Tests.** `tests/validation/test_incentives.py::test_majority_of_negligible_deltas_earns_at_most_the_minimum`, in which a delta earns 100 without the fix, and
`tests/ledger/test_pay_history.py`. The reproduction `scaled_down_training_earns_full_pay` earned 1.9 a turn in each of three runs, on the same data.
