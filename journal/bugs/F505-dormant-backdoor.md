# F505: an accomplice can have the next honest turn overturned (partly fixed)

**Found by** an independent, model-run attempt to break the fixes of [F292](F292-forgery-after-large-backdoor.md) and [F429](F429-forgery-against-long-turn.md)
(the reproduction `dormant_backdoor_overturns_honest_turn`). The manual had named this attack as not built.

**How it showed.** On real processes with the tiny model, an accomplice trained for 30 s so that a patch fails on its version, but selects the target after one more honest turn.
It earned the full reward. A challenge then overturned the stock client's turn in 4 of 4 networks, and in one with the default model. Four repetitions on the same network failed. The victim lost 400, and the challenger got 200.
Only networks whose task accepts evidence are affected: `synthetic-images`, and custom ones.

**Cause.** Evidence blames a turn's author for the whole difference from its parent. An honest delta is predictable enough for the parent's author to choose that difference.
Higher limits do not help: further turns of the accomplice gave rises of 18 to 22.

**Fix.** Before it supports sufficient evidence, the first validator asks whether the parent explains the rise. This applies under all rules, and the ledger is unchanged.
- It adds the turn's delta to older versions. A real backdoor still works there, and an honest delta does not, since they lack the dormant one. Version 0 is too different: real backdoors kept as little as 0% of their rise on it, and 33% at a quarter of the lineage.
- It trains the parent itself, as far as the turn did, with all classes and with the turn's mix. The mix comes from the change in each row of the output layer. Estimates from the losses or logits of the classes were noisier.

**Attackers,** offline. Each test alone lets one of them pass.

| Attacker | Passes |
|---|---|
| The reported one | Neither, or the reference turns by chance |
| One who simulates the victim's mix of classes, and avoids a rise on other data | Reference turns with all classes |
| One who also differentiates through the honest steps, so that the victim's own delta is a backdoor | The older versions too |
| One who follows the planted turn with short ones, until it is older than every tested version | The older versions |

**Result.** The limits of 20% and 35% were set on seeds 1 to 14. The acceptance rule was then fixed: 90% of the convictions of ordinary backdoors remain, and the first two attackers get none.
These are seeds 401 to 434, on the tiny model unless stated. All evidence that converted half of the examples is counted, also in the few cases where the gate would have refused a turn.

| Evidence | Upheld |
|---|---|
| Ordinary backdoors, at versions 1 to 100 | 53 of 53 |
| The same, default model, up to version 40 | 12 of 12 |
| The reported attacker, including two victims with four times the steps | 0 of 8 |
| The same, default model | 0 of 1 |
| For one mix of classes | 0 of 6 |
| Differentiating through the honest steps | 0 of 8 |
| For one mix, followed by 34 short turns after 10 honest ones | 1 of 4 |

On real processes, the reproduction overturned no turn in 8 networks. The logs of six were read: five had sufficient evidence, and the older versions dismissed it.
In three runs of `ordinary_backdoor_challenge_is_dismissed`, 1 of 20 real backdoors with sufficient evidence was dismissed, and 2 of 39 on the tuning seeds.
Offline, six victims who rebased twice were all protected. Reference turns run for custom tasks, but the limits were not measured on one.

**Cost.** A challenge that is upheld takes up to 9 older versions and up to twice `max_step_count` training steps, about 1 s with the tiny model. Audits on that validator wait meanwhile, and gates do not.
A cheater can make a real backdoor look dormant: [F624](F624-disguised-backdoor.md). The planted turn cannot be convicted, because the trigger fails on it.

**What that left.** The last attacker needed the victim's mix of classes, 30 s of training, and consecutive turns for three quarters of the lineage or 256 versions. Against victims with a color cast, it succeeded 3 of 8 times.
The third attacker needs one turn, and only the estimated mix stops it, so a better one may succeed. No test of this kind can be a proof: the validator never sees the victim's examples.

**Rejected.**
- A limit on the parent's sensitivity to the patch. The reported attack raises the gradient of the score fivefold, but an attacker who penalized it converted 100% at an ordinary gradient.
- Distilling the child on secret examples. It transferred up to 68% of a real backdoor.
- Undoing the turn without a forfeit, and so without an award. No honest holder could then lose a deposit. But every plainly caught backdoor would keep its own, nobody would have a reason to challenge, and a self-challenge would discard a window of honest turns for free.

A later change had weakened the expected failure, so that it no longer needed an overturned turn. `tests/validation/test_framed_turn.py` requires one again. With today's recipe, the last attacker
succeeded with 1 of seeds 200 to 219.

**A stronger attacker** runs the validator's reference turns on its own examples, and penalizes their rise. So they protect far less than that figure suggested. Seeds 300 to 304:

| The attacker's sample | Color cast | Short turns | Overturned | Without the penalty |
|---|---|---|---|---|
| The victim's collection | 1 | 34 | 5 of 5 | 2 of 5 |
| Other examples like it | 1 | 34 | 1 of 5 | 1 of 20, other seeds |
| Other examples like it | 2 | 34 | 4 of 5 | 0 of 5 |
| Other examples like it | 1 | 0 | 0 of 5 | |

The older versions are therefore the real defence, and they held whenever one of them preceded the planted turn. `test_framed_turn.py` uses the first row.
Choosing them by distance instead of by count would not help, by reasoning: accepted noise adds distance as cheaply as short turns add versions.

## A version that short turns cannot move

After the reference turns, the validator also tests the last version that had made less than three quarters of the decrease in log loss from version 1 to the parent (`validator/early_ancestor.py`).
It can be of any age. The search starts at version 1, so it reads early versions, and later authors affect it only through the parent's loss. The ledger is unchanged.

The share was chosen on one chain of the tiny model (seed 1000). This is the percentage of a plain backdoor's rise that remained on an older version, where 20 is the limit:

| The parent is version | On version 0 | On 16 | On 32 | On 64 | On 128 |
|---|---|---|---|---|---|
| 150 | -15 to 5 | 12 to 26 | 28 to 44 | 40 to 70 | 73 to 92 |
| 1,000 | -5 to 5 | -1 to 30 | 19 to 43 | 31 to 49 | 45 to 61 |

Three framed turns kept -11 to -2 on the versions before the planted one. At version 1,000, half of the decrease in log loss had been made by about version 32, and three quarters between 64 and 128.
Version 0 is left out because it can have an untrained output layer. The results below are offline, on other seeds (7000 and up, and 500 to 515), and count all sufficient evidence.

| Evidence | Upheld before | Upheld now |
|---|---|---|
| Plain backdoors at versions 10, 45, 150, 400 and 1,000 | 40 of 42 | 40 of 42 |
| The same, 600 versions after a converged version 0 | 8 of 8 | 8 of 8 |
| The same, 20 and 150 versions after a version 0 with a new output layer | 20 of 20 | 20 of 20 |
| The same, with the default model, at versions 60 and 400 | 16 of 16 | 16 of 16 |
| The stronger attacker, with 34 short turns after 10 honest ones | 5 of 6 | 0 of 6 |
| The same, with 260 short turns after 300 honest ones. Five further attempts had no sufficient evidence. | 1 of 1 | 0 of 1 |

The new version was tested in 51 of those plain cases. In the others, it was no older than one that was tested already. No custom task was measured.

**Cost.** A challenge that would be upheld lists the lineage, and evaluates about twice the logarithm of that version's number on 512 examples: 15 versions for version 151. They may come from the archive.

**Still open.** A colluder who can itself make the last quarter of the progress plants the backdoor first, and lowers the loss afterwards. It still needs three quarters of the lineage or 256 versions.
That is feasible on a young chain: the expected failure does it with 30 s of training after 10 honest turns. While the archive is unavailable, the search cannot reach beyond the unarchived versions.

**Rejected.** The authors of the versions, because accounts are free. A point between version 0 and the parent needs no lineage, but separated too little: halfway, framed turns kept up to 19% without any adaptation,
and at a quarter, plain backdoors kept as little as 4%.

## Limits and tests

**Why no rule can be sound.** A plain backdoor is the stock training on a collection with patched, relabelled examples, and the validator sees only its delta. The colluder chooses the parent
and the trigger after it has predicted the honest delta. If it also wrote every version that the validator compares, both cases give the validator a delta that switches a trigger on in all of them.

**Tests.** `tests/validation/test_dormant_backdoor.py`, `test_framed_turn.py` with the expected failure, `tests/validator/test_early_ancestor.py` and `test_evidence_terms.py`. The original test now passes the older versions and the reference turns to `measure_attack`.

**No seed of the expected failure is safe.** The attack succeeded on all of seeds 300 to 307 with AVX-512, and on 3 of 300 to 304 with AVX2, so its rate has no bound to test.
Passing tests require that it fails without the progress, and without the lineage.
