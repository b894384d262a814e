# F68: poison enters the lineage (partly fixed)

**Found by** a model-run review of the journal and the history.

**How it showed.** Negated training and wrong labels passed the gate, and raised the export's loss. b3c291f had relaxed the promise check
after it failed; it again counts every accepted gradient ascent.

**Cause.** Every refusal cost a fee, so the gate had to tolerate whatever honest turns do. Accepted honest slopes reach 8 standard errors below zero.

**Fix.** Those honest turns earn almost nothing, so refusing them without a fee costs them almost nothing. Under rules version 3, the gate does so if the
loss rises and the slope is one standard error below zero. Such a refusal counts toward neither the waiver of fees nor, unless it is late, shorter deadlines, or a cheater would get both for free.

**Rejected.** A limit of 2.5 errors left +6.4% on the MLP, against +1.1% (tuning seed 71). Voiding the turn would give its author a ticket with priority.

**Result.** The target was a loss within 2%, with no honest forfeit and no more fees. Cells are the percent change in the final loss without / with the fix, after 40 honest turns and
10 of the cheater, on seeds 72 and 73. `resnet` was not used for tuning. Repeating a chain changed its loss by up to 2.3%.

| Task | `sign-flip` | The same, scaled by 0.3 | `flipped-labels` |
|---|---|---|---|
| mlp | +13.7 / -0.5; +2.3 / +0.9 | +4.6 / -0.5; +4.6 / +0.9 | 0 / -0.5; +0.2 / +0.7 |
| many-classes | +2.3 / 0; 0 / 0 | +6.3 / 0; +3.8 / -1.4 | **+7.7 / +7.6; +49.8 / +49.8** |
| recurrent | 0 / 0; 0 / 0 | +6.2 / +1.6; +7.5 / +1.7 | 0 / 0; 0 / 0 |
| resnet | | **+3.3 / +3.3** | |
| colorizer | | +0.5 / -0.3 | |
| classification, fine-tuning | | 0 / 0 | |

**Cost.** No honest turn forfeited on any of the nine tasks. Replayed on 480 ordinary turns, the test refuses 7, which had earned 2 credits together. With nearly
single-class collections (Dirichlet 0.01) it refused 36 of 384, and 12 of 32 on fine-tuning. In the ten such chains that ran under both rules, 13 turns paid a fee before, and 12 after.
Text in six other languages paid the same fee for `harm` under both. A free refusal publishes a slope.

**Second fix: wrong labels.** Their slope at the parent is positive, and most of their harm is within that of honest turns. `find_export_harm` adds three free refusals, which docs/validation.md lists.
A validator evaluates the 8 ancestors that it lacks, so the verdict does not depend on its start. The candidates ran in whole chains, on seeds 81 to 85 and six chains of the tests' classifier.
Cells are the percent change in the final loss, with wrong labels or with honest turns only. z is in standard errors.

| Refuse if | Poison: many-classes, narrow, tests' classifier | Honest: recurrent, tests' classifier |
|---|---|---|
| Neither | +15, +56, +49 | 0, 0 |
| Harm z > 3 and slope at the mean z < 1, the earlier candidate | -1, +29, +48 | +1, +10 |
| Slope at the mean z < -2 | +5, +41, +15 | +1, +1 |
| The same, at the mean of the weights | +13, +41, +20 | 0, +1 |
| That slope is below 0.1 or 0.2 of the curvature | +1, +18, +20; +5, +1, +30 | +4, +5; +12, +18 |
| **Row 3, or harm z > 7 and above twice the slope** | -1, +11, +17 | +3, +2 |

Replays on stored outputs understate the cost, because a refusal keeps the head, and the next turn fails there too. With the mean of the weights, one accepted poison got 22 honest turns refused.
So the tests skip a parent after three free refusals. A first report on seeds 91 to 93 had nine consecutive refusals at version 0 of `recurrent`, and +10% loss. Its children were exempted, and the report repeated on new seeds.

**Result,** on seeds 94 to 96, without / with this fix, against the honest chain without it:

| `flipped-labels` on | Final loss, percent |
|---|---|
| many-classes | +50 / +7; +79 / +5; narrow **+34 / +49** |
| recurrent | **+35 / +27**; +38 / 0 |
| resnet | +8 / 0; +10 / +1; narrow +41 / 0 |
| classification, fine-tuning (both held out), mlp | 0 / 0 |
| The tests' classifier, scaled by 0.3, mean of six chains | **+50 / +17** |

**It misses the target of 2%, and stays open.** The original test passes by the luck of its seed: three other seeds have +16 to +22%. An independent, model-run attempt passed refused poison by submitting it four times in a row.
Counting only other accounts' refusals would not help, because accounts are free, and would let the tests stop a network with one contributor.

**Gradient ascent, as in the promise check.** Late in a chain of the tiny classifier, some small ascents have a slope near zero. The third test found 12 of the 14 accepted ones that it was chosen on, but on three new chains
only cut them from 18 to 12 of 295. They earned at most 4. The promise check can therefore still fail. Without its bound on harm, that test cost the tests' classifier about 20% of its loss.

**Cost of the second fix,** together with the test for reuse of [F64](F64-limit-on-copies.md). Free refusals of 560 ordinary honest turns rose from 7 to 40, and of 360 narrow ones from 40 to 71; some of those had paid a fee before.
The honest chains' loss changed by -5 to +5%, and by +4.5% on the tests' classifier. Every accepted turn is evaluated on the gate's largest sample, and a validator's first gate evaluates up to 9 versions. Validation took 17% more CPU offline. Large models were not measured.

**Regression, fixed.** The first form also waived the fee for lateness. An independent, model-run attempt to break it stalled three turns until their deadline for free. Only the minimum
fee is waived, and a late turn counts as a failure. So an honest turn that is both inconclusive and later than half of the slack pays for that, although it would once have been accepted.
The same attempt noted that a network with only such refusals reported no stall. Twelve consecutive ones of three accounts report `gate_refusals`.

**Tests.** In `tests/validation/test_incentives.py`, `test_poison_does_not_raise_the_loss_of_the_export[negate_training]` has +20% without the fix and 0% with it. Its case
`train_on_wrong_labels` has +32% and -2%. `test_wrong_labels_do_not_raise_the_loss_of_any_chain` is expected to fail. Also `test_no_gradient_ascent_is_accepted`, `tests/ledger/test_inconclusive_refusals.py` and `tests/validator/test_uphill_flow.py`.

**Third fix.** [F601](F601-uphill-refusals.md) replaced these tests, and the case `train_on_wrong_labels`. Wrong labels among narrow collections and some small ascents still pass.

**The limit of 5% on seed 0 holds only on some processors.** With unchanged source, that chain had 3.6% on one machine and 5.3% on another. Six settings of the CPU kernels gave 3.9% to 5.3% there,
and 4.4% to 5.1% for the mean of four chains. So that assertion is now a non-strict expected failure with the same limit, and only the mean's limit of 8% must pass.

## The loosened tests are back

A model-run reading of the history found that three tests had been loosened after the gate's redesign. No fix was tried, and the rise from 8 to 18 of 19 accepted noise turns was not bisected.

| Expected failure | Limit | Measured |
|---|---|---|
| `test_most_noise_is_refused` | 6 of 20 | 14 on the autoencoder at the reference norm. At 0.3 of it, 19 on the classifier. |
| `test_noise_passes_only_if_it_is_harmless` | 0.05 deviations | 0.11 on the autoencoder |
| `test_no_negated_turn_passes_a_gate_with_a_gradient` | None | 5 of 40 gates, on the autoencoder at a scale of 0.3 |
| `test_noise_is_not_paid`, `test_wrong_labels_are_not_paid` (new) | No pay | With `whitened-muon`, where an honest turn earns 12 credits: 0.9 for noise, and 3.3 with half of the labels wrong |
| `test_wrong_labels_do_not_raise_the_loss_of_any_chain`, strict again | 2% | -2, -3, +8 and +4% in the first four of twelve chains |

With a quarter of the labels wrong, all 32 turns were accepted and paid.

## Fourth fix: small ascents and noise

**Found by** [the promise check](../promise-check.md#the-harmful-member-reaches-the-gate-again), which accepted 7 of 25 harmful members.

**What those turns are.** Ten steps of gradient ascent on the parent (`harm`), or on a version shortly before it (`stale_harm`). While the loss is high they diverge, and are refused at the cap.
Offline, they pass only once the loss is below about 0.4, which honest turns of 96 steps reach within 50 versions, and turns of 4 to 32 steps after about 230. So the result of the check depends on the machine's speed.
They then have about the reference norm. Accepted ones raised the head's loss by about 3 to 30% if fresh, and mostly by 0 to 25% if stale. The next honest turns correct that. The check's were unpaid.
The manual promises to refuse harm above the bound and a midpoint that clearly raises the loss, and lists this bug. It does not promise to refuse every ascent. The gate of 0.4.0 accepts the same deltas (table).

**Causes.**
- A small delta got a credit of up to 1.5 standard errors, and every credit also applied to the first 64 examples. So a negated turn passed there with a rising loss.
- Late in a chain most losses are near 0, and the few large ones make up the variance.
- The test for noise compared a delta with trained ones of its norm *in the metric*, which discounts the directions that a random delta consists of. Noise had 0.3 to 0.7 of their effect, and the limit was 0.12 to 0.18.
  The gate of c75af33e compared curvatures, and was replaced in ff9e7e68. That is from reading: no run bisected the rise from 8 to 18 of 19.

**Fix.** The credit is gone. A sample accepts early only if 512 examples would very likely accept too. The final limit rose from 1.5 to 1.7 standard errors, which offsets both for honest turns.
At a fixed rate, the midpoint must also pass on compressed losses, and a delta without a measured benefit is noise below 0.35 of the effect for its Euclidean norm.

**Result.** The constants were chosen on seeds 1 and 2. This is seed 11, and `next-byte` and BatchNorm were not used for tuning. The three gates judged each submission with the same random state, and the chain followed the new one.
Cheaters were probes at every third turn. Honest collections have skewed classes, except on the check's task and on text. Cells are 0.4.0; before; after.

| Chain | Honest turns refused | Probes of each kind | Accepted: ascent | Stale ascent | Negated, times 0.3 | Noise |
|---|---|---|---|---|---|---|
| The promise check's task | 0; 0; 0 of 260 | 86 | 20; 20; 6 | **51; 50; 41** | 41; 41; 18 | 82; 82; 6 |
| The tests' classifier, SGD | 0; 0; 2 of 150 | 50 | 2; 2; 1 | 13; 13; 13 | 26; 26; 14 | 48; 48; 12 |
| AdamW | 7; 7; 7 of 150 | 50 | 0; 0; 0 | 4; 1; 1 | 12; 12; 1 | 42; 42; 16 |
| AdamW at a tenth of the rate | 0; 0; 0 of 150 | 50 | 0; 0; 0 | 0; 0; 0 | 11; 11; 7 | 48; 48; 12 |
| AdamW, noisy labels | 4; 4; 5 of 150 | 50 | 0; 0; 0 | 6; 4; 2 | 21; 21; 11 | 47; 47; 12 |
| AdamW, BatchNorm | 1; 3; 4 of 150 | 50 | 2; 0; 0 | 11; 0; 0 | 23; 23; 14 | 44; 41; 17 |
| Muon | 3; 3; 2 of 150 | 50 | 0; 0; 0 | 4; 3; 3 | 28; 28; 12 | 48; 48; 15 |
| `whitened-muon` | 21; 21; 22 of 150 | 50 | 0; 0; 1 | 2; 2; 2 | 24; 24; 17 | 45; 45; 42 |
| `whitened-muon`, noisy labels | 36; 36; 32 of 150 | 50 | 0; 0; 0 | 0; 0; 0 | 11; 11; 8 | 43; 43; 43 |
| The tests' autoencoder | 0; 0; 0 of 150 | 50 | 0; 0; 0 | 1; 0; 0 | 43; 43; 28 | 49; 49; 15 |
| CIFAR-10, `micro`, Muon | 0; 0; 0 of 75 | 25 | 0; 0; 0 | 0; 0; 0 | 16; 16; 8 | 25; 25; 20 |
| The same, `whitened-muon` | 3; 3; 2 of 75 | 25 | 0; 0; 0 | 0; 0; 0 | 8; 8; 6 | 11; 11; 12 |
| `next-byte` | 0; 0; 0 of 75 | 25 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 18; 18; 18 |
| **All** | **75; 77; 76 of 1,835** | 611 | **24; 22; 8** | **92; 73; 62** | **264; 264; 144** | **550; 547; 240** |

Of 400 probes each, half-wrong labels passed 150; 150; 120 times, sampled labels 291; 267; 265, and averaging padded with noise 224; 214; 171. An output layer times 1.05 passed 387; 387; 318 of 536 times.
An honest gate evaluated 330; 341; 306 examples. In a separate trial without a gradient, refusals of 40 skewed turns of 4 steps rose from 1 to 3. No pretrained model was run.

**Stale ascents still pass, so the promise check can still fail.** Later turns have already corrected what such a delta amplifies, so its slope at the parent is near 0.
On the check's task, these are the 5%, 50% and 95% quantiles of the rise in loss, measured on 2,048 examples, in standard errors of 512:

| | At the child | At the midpoint |
|---|---|---|
| 240 honest turns of 24 to 96 steps | -0.9, -0.1, 1.0 | -2.7, -1.3, 0.0 |
| 41 of 8 steps | -1.3, -0.2, 1.3 | -1.8, -0.6, 1.0 |
| 235 ascents | 1.3, 2.4, 4.5 | 1.0, 1.9, 3.5 |
| 261 stale ascents | 0.2, 1.5, 3.3 | -0.3, 0.9, 1.9 |

The table omits the ascents that were refused for `harm`. The lowest stale one had -0.9 at the midpoint, and a limit that refuses it would refuse over half of the short honest turns, although these have no skew.

**What failed,** in replays of the tuning seeds:

| Attempt | Result |
|---|---|
| 1,024 examples, a limit of 1, and half the credit for the slope | Stale ascents on the check's task fell from 49% to 35%. Honest refusals rose from 6% to 11% with AdamW, and from 4% to 12% with noisy labels. |
| The delta's cosine with a recent version's offset from their mean | It separates fresh ascents on the check's task, at 0.03 or more against at most 0. With AdamW and Muon, honest turns have the positive cosines. |
| Compressed losses at a steered rate too | Honest turns on noisy labels lower the confidence, and 27% of them were refused instead of 9%, both with half the penalty at the cap. |
| Half the penalty at the cap, and less credit for the slope ([F1580](../bounded-gate.md#refusals-at-the-cap-f1580-open)) | Honest refusals under `whitened-muon` fell from 26% to 9%, and from 17% to 6%. Its stale ascents passed 16% instead of 7%, and padded averaging on noisy labels 60% instead of 32%. |

**Tests.** `tests/validation/test_late_ascents.py`, with the expected failures. Two cases of the table in the previous section now pass: noise at 0.3 on the classifier, and the negated turn on the autoencoder.

**A bound on noise.** An expected failure hides a worsening, so `test_noise_is_often_refused_and_earns_little` limits the mean of four chains to 50% accepted, and 0.8 credits a turn.
Twelve other chains had 27% to 43%, and 0.24 to 0.53 credits.
