# F1761: steering raised the rate until every honest turn failed

**Found by** two independent, model-run tests, of the core and of turns, and by a review of the design.

**Symptom.** With `whitened-muon`, the factor rose to between 4 and 8. Each long turn then diverged, and was withdrawn or refused. No version came, so no report was due.
Contributors exited, some with torch's overflow error, and `network status` said `queue_empty`. A revert kept the factor.

**Cause.** Steering reads capped deltas, and a reference turn has one update, so nothing ran many updates at the new rate. Polyak steps diverge above a rate of about 2.

**Fix.**

- A report that would publish a rate above 1 first trains one turn of up to 32 updates. If the loss of that turn's own examples rises, a raise is dropped, and any other rate is halved.
- Under rules 5, three failures of the self-check or the gate on one head and one record make a report due. It halves the rate if the trial fails. A small secret dataset gives a short trial,
  so it also halves a rate above 1, or a factor above 1, that was set on this very head. Cheaters who fail on purpose can thus lower only those.
- A lower rate is published even if its reference turn fails. Before, that failure kept the higher one.
- Under rules 5, a restore returns to the newest record of the surviving lineage. The search ends at a recipe change, whose record then makes a report due at the next version.
- `network status` reports `turns_failing` after 12 such failures, also under rules 4.
- One example with a non-finite loss halved the rate at each report that drew it, and prevented a metric. Both now omit it.

**Measurements.** `synthetic-images`, at versions 0 and 16, with three real turns of 96 updates and three trials for each rate and version:

| Rate | Real turns accepted | Trial's loss ratio, one epoch of 4,096 examples | The same steps, cycling over 1,024 examples |
|---|---|---|---|
| 0.6 to 3.0 | 72 of 72 | 0.37 to 0.72 | 0.0006 to NaN |
| 3.8 to 4.4 | 1 of 18 | 1.38 to 2.13 | 0.008 to 10,700 |
| 5 or more | 0 of 36 | 100 or more | 0.002 to NaN |

Real photos prefer a rate of about 3, and the trial allows it. For a pretrained ResNet-18 on CIFAR-10 at version 16, the gate accepted all 8 turns of 3,072 photos at rates of 2 to 4, and their loss ratios were 0.10 to 0.22.
So a fixed limit of 2 would have cost accuracy.

**A short trial.** With 1,024 secret examples, the trial has only 8 updates. One offline chain with collections of 128 to 12,288 examples then reached a rate of 6.2. It came to version 200, but 8 turns diverged and 43 were refused, at most 6 in a row.
So a trial that is too short, at a rate above 1, now holds out 128 examples. It fails if their loss, extrapolated geometrically to the full length, would double. On the tiny `synthetic-images`, two trials each:

| Rate | 2 | 3 | 3.8 | 5 |
|---|---|---|---|---|
| Held-out loss ratio after 8 updates | 1.02, 1.03 | 1.13, 1.14 | 1.40, 1.41 | 2.7, 2.7 |
| After 32 | 0.94, 1.00 | 1.50, 1.66 | 215, NaN | NaN |
| The own examples' ratio after 8, which was the only test | 0.28, 0.29 | 0.41, 0.44 | 0.74, 0.81 | 2.3, 2.6 |

Splitting the 1,024 examples into 32 small updates raised that last ratio only to 1.0 at a rate of 3.8. On a pretrained ViT-Tiny, the trial dropped an early raise to about 3, and allowed 2.9 at version 32. What the new test costs in accuracy was not measured.

**Tried without success.** The table's last column: a model that memorizes its examples takes small steps at any rate, so the trial has one epoch. We did not try to project the delta onto the cap after
each update, because that changes the training of every turn.

**Cost.** A report at a rate above 1 trains on up to 4,096 more examples. A network that has already stopped needs `network activate-rules`. In one run, a network that 0.4.0 had stopped at a factor of 8
resumed after two reports and 20 more failed turns of two contributors. A single stock contributor can reach its limit of 12 failures before that, and must then start again.
The rule recognizes an account's first failed self-check by the text of its settlement, so a test pins that text.

**Tests.** `ledger/test_stalled_steering.py`, `validation/test_rate_stability.py`, and the last two of `validator/test_undo_flows.py`. `validation/test_short_trial.py` has the short trial.

## Ten chains

All ten reached version 200 without an operator, and none had a diverged turn. They ran in `OfflineChain`, with the product's codec, self-check, gate, audit, pay and steering, but without processes.
Each had a new seed, `whitened-muon`, a first rate of 1 and 1,024 secret examples. **No turn forfeited,** but these chains have no challenges, so none could.

| Task, examples in a collection | Seed | Turns | Refused | Accepted but unpaid | First suspension of pay | Rates |
|---|---|---|---|---|---|---|
| Pretrained ViT-Tiny on CIFAR-10, 100 to 3,000 | 31 | 221 | 21 | 107 | Version 113 | 1 to 2.3 |
| | 32 | 226 | 26 | 80 | 140 | 1 to 2.2 |
| Tiny `synthetic-images`, 128 to 12,288 | 41 | 215 | 15 | 20 | None | 1 to 3 |
| | 44 | 235 | 35 | 23 | None | 1 to 2.6 |
| | 47 | 244 | 44 | 20 | None | 1 to 2.8 |
| The tests' classifier, 100 to 6,144 | 42 | 239 | 39 | 160 | 67 | 1 to 3.3 |
| | 45 | 229 | 29 | 156 | 66 | 0.5 to 3 |
| The same with a fifth of random labels | 43 | 260 | 60 | 87 | 142 | 0.8 to 1.4 |
| | 46 | 241 | 41 | 108 | 132 | 0.7 to 1.2 |
| | 48 | 262 | 62 | 76 | 166 | 0.8 to 1.4 |
| All | | 2,372 | 372 | 837 | | |

**16% of the turns were refused, against the aim of 3%,** nearly all as `no_benefit` ([F1580](F1580-refusals-at-the-cap.md)). The pretrained chains ran before the change for F291, which affects only levels above 10.
The classifier is solved when its pay stops. The pretrained models were not: they rose from 72% at version 96 to 75 and 76% ([F71](F71-honest-refusals.md)).
