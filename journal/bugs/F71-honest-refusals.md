# F71: honest turns are refused and charged (partly fixed)

**Found by** a model-run review of the journal and the history.

**How it showed.** On the real-data tasks with seeds 71 to 73, 4 of 864 ordinary turns paid a fee, and 22 of 560 with nearly a single class, 17 of them for `harm`.
On the tests' classifier, 17 of 30 single-class turns pay for `copied_delta`, and 7 of 60 skewed turns on a converged model for `no_benefit`.
b01a6f7 had kept two scenarios from converging; they converge again.

**Cause.** The gate's limits overlap with honest turns.

**Tried.** A `max_cosine` of 0.95 instead of the calibrated 0.77 removed all 17 fees. It was not kept, because three refusals would then admit nearly exact
copies ([F64](F64-limit-on-copies.md)). Making `harm` or `no_benefit` free would also make noise and wrong labels free, and those can still pass on a later attempt.
The [waiver](F281-gate-charges-honest-turns.md) covers only rates of a quarter or more.

**Fix.** Under rules version 3, a finding within a factor of two of its limit is inconclusive, and pays no minimum fee (docs/validation.md). The turn is still refused, and lateness still pays.

**Result,** on all nine tasks with seeds 94 to 96, which were not used for tuning. Charged ordinary turns fell from 5 to 0 of 560, and narrow ones from 13 to 2 of 360. On six chains of the tests' classifier they fell from 7 to 0 of 216. None forfeited.

**Cost.** Cheats near a limit are free too. `sign-flip` scaled by 0.3 paid 2 to 10 a turn, and now 0 to 3. `reused-data` netted -7 to +1 on five tasks, and now 0 to +7.
Such refusals can also [start the waiver](F406-free-refusals-start-waiver.md).

**Still open.** Text in six other languages pays the fee for `harm`, as before. It does more harm than most poison, so making it free would end the fee for all poison.
On one of three offline chains of the tiny classifier, 31 early honest turns paid as noise, with and without the fix. That chain had neither the trial turns of `network init` nor the waiver.

**Tests.** In `tests/validation/test_incentives.py`, `test_single_class_collections_pay_no_fee` and `test_honest_turns_on_a_converged_model_pay_no_fee` fail without the fix.
`test_collection_from_another_distribution_pays_no_fee` is expected to fail. Also `tests/validator/test_uphill_flow.py::test_finding_near_its_limit_costs_no_fee`.

**The loosened test is back.** A converged model must accept 49 of 50 honest turns again, and that is an expected failure: of 100 turns with 8, 24 and 48 steps, it accepts 97, 91 and 85.
Turns of the minimum size are mostly accepted, but 21 of 48 earn nothing (`test_most_turns_of_the_minimum_size_are_paid`). No fix was tried.
With `whitened-muon`, collections of one class earn 0.2 credits a turn, against 13 for mixed ones (`test_most_collections_of_one_class_are_paid`).

## Pay on photos was suspended within 25 versions (fixed for that workload)

**Found by** a model-run test of four blocks of a pretrained ViT-Tiny on CIFAR-10, with Muon, 1,024 secret examples and real processes.
Accuracy rose from 0.634 to 0.771, but only 18 of 200 and 29 of 205 accepted turns earned anything. Release 0.4.0 paid 61 of 199, and `init` predicted 146 to 341.

**Two causes, both in 0.4.0.**

- The audit lowered a slope in proportion if the delta changed the losses less than half as much as a reference turn. That turn has 16 steps. The median collection allows 4, and each rebase keeps 0.7 of them,
  so ordinary turns had 0.1 to 0.5 of its effect. Their scores were compressed to levels 1 and 2, which the ledger compares with uncompressed noise. It then suspended pay.
- A turn's own gradient read a quarter of a turn: 384 of the 1,024 examples, which loses 39% of the slope in standard errors.

**It was no regression.** On the same recorded turns, the rule of this round paid slightly more turns than that of 0.4.0 (table). Both sit at the threshold of suspension, so single runs differ widely:
a fourth run, with 7.5 steps a turn instead of 5.9, paid 41 of its first 47 turns before the fix. The table's row for 0.4.0 has its gradient and penalty, but today's removal of repeated directions, which changes a slope by about 0.1.

**Fix.** The slope is lowered only if the effect is small *for the delta's norm*, which separates honest turns (about 1.1 of the reference's effect per norm) from noise and averages (0.05 to 0.35).
Under rules 5 the audit reports the effect as `size_percent`, and the ledger scales the reward by it, relative to recent turns ([F1809](F1809-scaled-delta-earns-most-of-the-pay.md)). An own gradient reads at least 1,024 examples.
`init` now names only a lower bound, which holds while the model improves.

**Result.** Offline chains of that workload with the real run's pacing. Seed 7 tuned the rule. Seeds 21; 22 did not, but we saw their first 70 turns before the last change to the size, which F1809 caused.
Every rule scored the same deltas. Honest turns skipped the gate, which refused none in the real runs. Each strategy was gated and priced 11 times in each chain.

| | 0.4.0 | Before the fix | 1,024 examples only | Size only | **Both** |
|---|---|---|---|---|---|
| Honest turns paid, of 198; 200 | 34; 26 | 42; 39 | 112; 72 | 150; 126 | **176; 178** |
| Turns under suspended pay | 153; 169 | 143; 151 | 67; 119 | 8; 27 | **0; 0** |
| Mean honest credits | 1.7; 1.8 | 1.9; 2.8 | 9.2; 6.2 | 15.8; 12.9 | **17.1; 17.9** |
| `filtered-averaging` | 0.7; 0 | 0.7; 0 | 2.3; 0.5 | 3.9; 0.5 | **4.2**; 2.0 |
| The same, scaled by 0.4 | 0.5; 0 | 0.5; 0 | 2.3; 0.5 | 2.2; 0.4 | 2.5; 0.7 |
| Best of seven other strategies without data | 0; 0 | 0; 0.5 | 0.9; 0.5 | 0.3; 0.2 | 0.8; 0.2 |
| `sampled-labels`, which needs inputs | 0; 0 | 0; 0 | 3.9; 0 | 2.5; 0.5 | 2.5; 0.5 |
| `self-training`, likewise | 0; 0 | 0.7; 0 | 0.8; 0 | 1.5; 0 | 0.5; 0 |

`filtered-averaging` earns 0.18 of honest pay over both chains, but **0.25 in one**, against the aim of a fifth. The run on real processes was not repeated with the fix.

On the tests' classifier, four chains of 100 versions with collections of 100 to 6,144 examples gave these figures, before and after. That model soon stops improving, and is so small that noise changes its outputs.

| Chain | Accepted turns unpaid | Mean honest credits | Best of six strategies without data, over honest pay |
|---|---|---|---|
| AdamW, two seeds | 57 to 53; 65 to 48 | 4.3 to 5.7; 4.5 to 6.3 | 0.42 to **0.28**; 0.58 to **0.22** |
| AdamW, a fifth of random labels | 60 to 27 | 5.0 to 8.9 | 0.32 to **0.31** |
| `whitened-muon` | 56 to 55 | 4.4 to 5.2 | 0.77 to **0.62** |

**What did not help.** Over 48 late turns of seed 7, the shared gradient gave a mean slope of 1.1 standard errors. Powers of the metric of -0.5 and -0.75 gave 0.9 and 1.0, a metric of rank 190 gave 1.2,
and no kind of tensor alone was better than all. bfloat16 changed the slopes of four turns by under 3%.

**Cost.** An own gradient on 1,024 examples took about 3.4 CPU seconds instead of 1.3 on that model, which is about one turn of training. Each audit has one more field.
Networks on rules 4 get only the larger gradient. For about 32 versions after `activate-rules`, earlier audits count as full size, so short turns earn less.

**Still open: a slope below one standard error.** With `whitened-muon`, two chains of the same model were [suspended at versions 113 and 140](F1761-steered-rate-stops-chain.md#ten-chains), and still gained 3 to 4 points between versions 96 and 200.
Their sizes were ordinary, but 32 turns from version 97 on had a mean slope of 0.73. A gradient near each parent gave 1.0. It was not adopted: it costs about five such turns, and the attacks were not run on it.
At a slope of 0.73, no threshold pays most honest turns and standard normal noise under a fifth as often. `init` therefore names one turn for every 16 secret examples, which the earliest suspension of those ten chains, at 66, just meets.
`tests/ledger/test_pay_scale.py::test_most_turns_with_a_small_benefit_are_paid` is an expected failure.

**Tests.** `tests/validation/test_short_turns.py`, and `test_size_is_reported_under_rules_5_and_lowers_the_score_under_rules_4` in `tests/validator/test_sample_size.py`.

**A test that was wrong.** `test_poison_does_not_raise_the_loss_of_the_export` failed after the fix, although no poison was accepted. A refused turn draws from the gate's generator, so other honest turns are refused than in the control.
Without the fix, two of five seeds failed too, with ratios of 1.08 and 1.13. It now requires that no poison is accepted, in two chains.

**Bounds.** An expected failure hides a worsening, so `test_small_and_skewed_turns_keep_their_paid_share` requires pay for 35% of the turns with 100 examples, and 5% of those with one class, in the mean of four chains.
Twelve other chains had 33% to 85%, and 2% to 31%. Rounding changes each chain, so no single seed can be required to pass.
