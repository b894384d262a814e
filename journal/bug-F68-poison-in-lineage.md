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
Text in six other languages paid the same fee for `harm` under both. Three consecutive refusals end `contribute`, free ones too. A free refusal publishes a slope.

**Still open: wrong labels.** Their slope at the parent is positive, and most of their harm is within that of honest turns. Candidates for a free refusal, replayed on 12 accepted
turns with wrong labels and 1,398 honest ones of seeds 71 to 73, two fifths of them narrow:

| The loss rises by 3 standard errors, and | Poison refused | Honest turns refused | Their share of all pay |
|---|---|---|---|
| Nothing else | 12 | 14% | 4.4% |
| The slope is below 0.2 of the curvature | 12 | 9% | 0.6% |
| The slope at the mean of 8 versions is below one standard error | 12 | 7% | 0.7% |

**The last row is the next thing to build.** In offline chains it cut `flipped-labels` from +50% to 0 on `many-classes` (seed 73, used to choose it), and from +26% to 0 on
`resnet` (new seed 74). With the first test, it refused 12 of 160 honest turns of new seeds for free, and the honest chains' loss changed by at most 0.7%. Wrong labels scaled by 0.3 left +0.4 to +2.7%.
It is not in the gate, because a validator that has just started, or does not audit, lacks the outputs of 7 ancestors, and the time to compute them was not measured.

**Regression, fixed.** The first form also waived the fee for lateness. An independent, model-run attempt to break it stalled three turns until their deadline for free. Only the minimum
fee is waived, and a late turn counts as a failure. So an honest turn that is both inconclusive and later than half of the slack pays for that, although it would once have been accepted.
The same attempt noted that a network with only such refusals reported no stall. Twelve consecutive ones of three accounts report `gate_refusals`.

**Tests.** In `tests/validation/test_incentives.py`, `test_poison_does_not_raise_the_loss_of_the_export[negate_training]` has +20% without the fix and 0% with it. Its case
`train_on_wrong_labels` is expected to fail, with +32%. Also `test_no_gradient_ascent_is_accepted`, `tests/ledger/test_inconclusive_refusals.py` and `tests/validator/test_uphill_flow.py`.
