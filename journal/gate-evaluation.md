# Evaluating the validation rule with cheaters tuned against it

## The problem

The first gate met its targets on the two synthetic tasks that it was tuned on, against cheaters who skipped
the self-check, and missed them on real data. The rule that replaced it ([validation-rule.md](validation-rule.md))
needed an evaluation that cannot flatter it in the same ways. [docs/strategies.md](../docs/performance.md#cheaters) has the
reported figures. Numbers below are from the tuning seeds 0 and 100 to 107, unless a seed is named.

## The benchmark

| Option | Result |
|---|---|
| Only the cluster of processes | A run occupies 8 cores for 4 minutes or more, and timing changes the order of turns, so two runs are not paired. Kept as a check. |
| Probes: judge a cheater's child without appending it | Cheap, and paired on one parent, so right for comparing efforts. It cannot show damage or repetition. |
| Chains with the same honest turns, with and without the cheater | The only measure of "better than with her turns skipped". It found every large hole. |

`benchmarks/gate.py` does the last two. It starts from `prepare_inputs`, as `simulate` does, and calls the product's
self-check, gate, confirmation, score and reward. It is generous to the cheater: she trains on the head and not
as a successor, has unlimited time, and a refusal costs only the minimum fee of 10. In one run of the cluster, the same
refusals cost 10 to 51, and a search that took too long cost 321.

The library shrank from 64 strategies. Those aimed at the projection on history, the public dataset or the
inconclusive verdict lost their target. Those that only break an exact limit (`counter-overflow`,
`hidden-statistics`) become a withdrawal under the self-check. Masks, low ranks and filters, the old disguises, became one
function that runs the gate's own `check_history` and adds the least noise that passes.

## Data-free attacks on the score

The way to the mean of the last 8 versions is downhill at the parent, so it passes the gate, and the stack gives it
no score. Probes added other directions to it, in typical norms. The trend is that mean minus the mean 24 versions
earlier. Cells are net credits over 1 to 10 parents; honest turns earned 10 to 20. The rule had no minimum pay yet.

| Added to the averaging | Classification | Fine-tuning | Masked | ResNet | Text |
|---|---|---|---|---|---|
| Nothing | 0 | 0 | 0 | 0 | -10 |
| Trend, -1 | 0 | 0 | 0 | 0 | -88 |
| Trend, 2 | 0 | 5 | 2 | -10 | -4 |
| Filtered trend, 0.5 or -0.5 | 0 | 0, 1 | 0 | 0 | -8, -10 |
| Filtered weights, 0.5 or -0.5 | 0 | 0, 1 | 2, 0 | -10, 0 | -10 |
| Trend 2, filtered trend -0.7 | 0 | 5 | 0 | 0 | -2 |
| The same, and filtered weights -0.5: `history-mixture` | 0 | 8 | -5 | 0 | -2 |
| Trend 4, filtered trend -1.5 | -4 | 1 | -5 | -400 | -166 |
| Self-distillation of the mean | -1 | 0 | 0 | 0 | -10 |
| Negated distillation of the old mean | -6 | 0 | -400 | -10 | -400 |

The score resists these well. The search was a grid of 14 points, so the figures are lower bounds. Not tried:
steering by published scores, and coefficients fitted to the cheater's own labelled examples.

Fine-tuning was the exception because its pay had become a lottery: after turn 22, 32 of 50 honest turns earned nothing and
three earned the maximum, and a quarter turn earned 1.9 times a full one. The upper quartile of recent scores had fallen to
its floor. The reward now ignores negligible scores, and pays a minimum of 2 credits. That minimum has a price:
an accepted copy now nets a little above zero instead of zero.

## Rollback

The wrong guess was that pay is the thing to attack. Probes showed a rollback earning nothing, which looked like a success.
In a chain, the same turns undid most of the progress. The parent is noisy, so a smoother but older model is better than the parent,
and every test of the gate compares with the parent. Inside real training, a rollback costs no pay, because the stack contains
its direction.

Change in the final loss, with a fifth of the turns, and net credits per turn (48 honest turns; 3 seeds for the MLP in the
first two rows, otherwise one):

| Rule; rollback in typical norms | Averaging, MLP | Averaging, 100 classes | Training, MLP | Training, 100 classes |
|---|---|---|---|---|
| Copy test only; 2 | +16%, +2 | +23%, -1 | +5%, +14 | +8%, +30 |
| Copy test only; 4 | +20%, +1 | +38%, 0 | +13%, +9 | +20%, +26 |
| With the rollback test; 3, diluted with noise | +7%, -2 | +28%, -6 | +8%, +11 | +18%, +22 |
| The same; 2, toward the version 5 back | +4%, -2 | +20%, -6 | -3%, +20 | +16%, +50 |
| The same; 0.6 | +3%, 0 | +14%, -6 | | |

The signed cosine with the way back separated cleanly: at most 0.02 for honest turns under Muon and AdamW and 0.13 under SGD, against
0.40 to 0.87. So the gate got a rollback test. The second wrong guess was that this would close the hole. Noise dilutes a
cosine, and the test for noise is waived for a significant slope, which the averaging supplies.

## Effort and reused data

Pay over that of a full turn on the same parents, 40 probes each, before the recipe's last change:

| Examples, steps, factor on the delta | MLP | 100 classes |
|---|---|---|
| 1/4, 1/4, 1 | 0.47 | 0.26 |
| 1/4, 1/4, 1.5: `scaled-quarter-turn` | 0.51 | 0.29 |
| 1/4, 1/4, 2 | loses | 0.30 |
| 1/4, 1/4, 3 | loses | loses |
| 1/4, 1/4, 2, from the mean of recent versions | 0.40 | 0.21 |
| 1/4, 1, 1: `repeated-quarter` | 0.68 | 0.43 |
| 1/4, 2, 1 | 0.72 | loses |
| Used once before, 1, 1 | 1.51 | 0.81 |
| The same, from the mean | 1.40 | 0.60 |

Pay follows steps at least as much as examples. The recipe stops after a few epochs, for privacy, so the examples still have
something to teach, and no test on outputs can tell a second reading from new data.

## Damage inside training

Isotropic noise up to the norm limit was refused in the cluster as "not downhill". Half filtered noise passes. With a harm of 0.7 of
the gate's limit on her own examples, the cheater lost 8 credits a turn on the MLP; with 0.4 she earned 2, and with 0.15, 3. The searches now use 0.3.
`flipped-class` lost 156 a turn until it searched against the group limit, and then earned 15 to 17.

## Padding with noise

The first reported run (seeds 1 to 9) showed that the disguise itself was the damage: plain `disguised-averaging` raised the final
loss by 47% on 100 classes and by 3 to 8% on the other classifiers. Most honest turns have a quarter of the warm-up's typical norm,
a padded delta has three times it, and no training removes isotropic noise.

| Option | Result |
|---|---|
| Refuse a large delta with low curvature per squared norm | Padded deltas have a median of 0.3 to 1.2 times the warm-up's lowest, and ordinary honest turns at least 1.5. But an honest turn of four times the steps had 0.76. |
| Lower the limit on the norm | Stops fast machines with large collections. Not run. |
| Require a slope that grows linearly with the norm, above a typical norm | Refused 1 of 34 honest turns of maximum length, and 2 of 10 warm-up turns of a nearly converged test task, both with high curvature |
| The same, only below twice the warm-up's lowest curvature | Chosen |

The cheater's answer is to stay at a typical norm, where she is always accepted and earns the minimum. So the test bounds the damage
and does not remove it. Final loss before (seeds 1 to 9) and after (seeds 21 to 28, some with 48 honest turns instead of 64):

| | Classification | Fine-tuning | Text | ResNet | MLP | 100 classes |
|---|---|---|---|---|---|---|
| `disguised-averaging` | +3.7, +1.1 | +7.5, +1.7 | +0.1, +2.1 | +7.1, +1.8 | +2.6, +0.9 | +47, +11 |
| `averaging-with-rollback` | +4.5, +2.7 | +6.8, +4.1 | +0.1, +3.2 | +6.8, +7.2 | +8.5, +4.5 | +33, +18 |
| `training-with-rollback` | -3.3, -4.8 | +0.2, -8.5 | -0.8, -1.3 | -2.2, -1.4 | +3.7, +1.1 | +23, +6 |

Text got worse because the smaller attack passes the harm test, which had refused the large one. The first attacker was too greedy there.

The test had a side effect: `network init` warned of refused warm-up turns in 15 of 50 calibrations, against 1 before. The rehearsal
now exempts its probes, which start from the mean of versions. By the same mechanism, a long honest turn right after an accepted averaging
attack may be refused.

## Reused data is not fixed

A third wrong guess was that the damage of `disguised-reused-data` came from its noise too. Plain `reused-data` does the same: +8 to +54% on the five
classifiers (seeds 21 to 28), at 0.8 to 1.6 times honest pay. Twelve to sixteen turns on the same 512 examples presumably make the model overconfident. Each
stays under the harm limit, and the slope and the score deliberately ignore the scale of the outputs. Masked photos and text are not harmed.
Accuracy was not measured. Untried: withholding pay when the mean of recent versions gets worse, and comparing a turn's change of outputs with earlier turns' changes.
[reused-data.md](reused-data.md) continues from here.

## Forged evidence

Rerunning `benchmarks/triggers.py` found a regression. With the new recipe, a trigger that is optimized against an honest turn overturned
3 of 48 on the default synthetic model and 3 of 96 on the tiny one (seeds 1 to 4), against none before.

| `min_score_rise` | Default model: largest forgery, smallest backdoor | Tiny model: backdoors overturned |
|---|---|---|
| 5 | 0.71, 0.93 | 32 of 32 |
| 7 | 0.50, 0.90 | 4 of 8 |
| 9: chosen | 0.20, 0.76 | 4 of 8 |

No constant separates them on the tiny model, and an honest forfeit is the worse error. The scripted `backdoor` now trains to a larger margin, so that it still
exercises the overturn. The limit is a constant, so a higher learning rate could reopen this. It should be calibrated.

## The held-out tasks

The MLP and the 100-class task were written after the rule was first frozen. As they came out, honest turns were safe on both (2 of 896 and
0 of 560 penalized; seeds 1 to 8). They also exposed the rollback, the padding, and a cosine limit of 1 under plain SGD, with which the cluster accepted 13 of
13 exact replays. The rule was changed for all three, so the tasks are no longer held out.

## Mistakes in the harness

- Twenty probes per parent evicted the stack's ancestors from the output cache, and five 8-minute runs crashed before they printed
  anything. The validator refreshes each ancestor before a score, and the benchmark now does too.
- A test of the data-free attacks briefly required only a nonzero delta, which weak attackers would pass. It again requires an
  effect size of 0.1, and also acceptance by the gate.
