# U33: the privacy notice understated what a turn reveals

**Problem.** `check`, `contribute` and the manual reported only the loss-difference attack
([membership-inference.md](../membership-inference.md)). They also told contributors of unlabelled photos and of text
about a "mix of classes".

**Wrong guess.** We took the loss difference for a good estimate of the leak. But an attacker knows the recipe, and can
compare a candidate's preconditioned gradient with the delta.

**Measurements.** Offline prototypes, which are not in this repository, trained the top blocks of DINOv2 on CIFAR-100
(96 turns) and of a GPT model on 16-token sequences (32 turns), at pipeline depth 4 and 2.25 bits. Each row attacks 5 to 22
turns, with up to 99 members and 99 unused examples each. There are no confidence intervals.
Cells are AUC / true positives in percent at 1% false positives.

| Chain | Loss difference | Gradient cosine | Cosine after whitening |
|---|---|---|---|
| Photos, AdamW, seed 1 | 0.66 / 10 | 0.81 / 30 | 0.89 / 53 |
| Photos, AdamW, seed 2 | 0.66 / 6 | 0.80 / 33 | 0.88 / 57 |
| Photos, Muon, seed 1 | 0.70 / 15 | 0.88 / 58 | 0.90 / 64 |
| Photos, Muon, seed 2 | 0.72 / 17 | 0.88 / 58 | 0.90 / 65 |
| Text, AdamW, seed 1 | 0.94 / 30 | 0.98 / 43 | 1.00 / 75 |

A canary of 6 rare tokens, inserted once, ranked first of 100 in 8 of 8 trials. A prototype of a one-pass whitened recipe
leaked more: 0.97 / 81 to 86 on photos, and 1.00 / 80 on text. **The notice must change if that recipe is adopted.**

**Fix.** `list_privacy_notices` selects the paragraphs by task, and says where the figures come from.

| Figure for the notice | Decision |
|---|---|
| AUC | Only in the manual: it needs a definition, and hides how many examples are identified with near certainty |
| Examples recognized at 1 false alarm in 100 | Chosen |
| The 0.54 of `masked-photos` | Dropped: only the weakest attack was run on it, so it would reassure without evidence |
