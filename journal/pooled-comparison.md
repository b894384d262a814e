# The relay against pooled training, and attacks on its gate

Earlier comparisons used private copies of the recipe and the gate, on reduced models. `benchmarks/offline_chain` instead runs the product's `init`, session,
codec, steering, gate, score and reward on the built-in tasks. Its strategies were written apart from the gate, against its source.

**Result: no single strategy raised the loss by over 0.6%, but the relay is 4 to 5 points below pooled training on photos, and a rare class can be relabelled.**
[docs/real-data.md](../docs/performance.md) and [docs/strategies.md](../docs/performance.md#cheaters) have the final tables, from the source of 26a62ef1.

## Method, and where it flatters

- Each dataset has one split. A seed changes version 0, the order of the turns and every sample. The cheaters own a tenth of the collections, which pooled training does not get.
- The cheaters rotate through `flipped-class` (photos only), `flipped-labels`, `small-sign-flip`, `filtered-noise`, `obfuscated-averaging` and `sign-flip` (not photos).
- A steering record takes effect four versions late. The secret gradient is never late offline, but it was on real processes, which refused more honest turns at 209b70a9.
- Version 0 and its limits were computed before the last changes to the gate, so the first eight versions have a stricter limit on confidence.
- The trained blocks are fixed at the top quarter. `init` would select them from the machine's speed.
- Whisper's window is cut from 30 s to 2 s, by truncating its position embeddings. Chat examples are one exchange of at most 14 and 16 words.
- Tuning used CIFAR-100, MultiWOZ 2.2 (Budzianowski et al.; Zang et al.) and AudioMNIST (Becker et al.) with added noise.

## Baselines

Muon with a linear warm-up and decay, unless stated. Scores here are the product's, in bfloat16. The best run on each test set counts, which favours the baseline.
**Pooled training had far fewer trials than the relay**, and its last one on CIFAR-100 gained 2 points, so the true gaps may be larger.

| Dataset | Pooled: rate, batch, epochs | Operator alone |
|---|---|---|
| CIFAR-100 | 0.001, 128, 2: 75.0. 0.0005, 64, 2: 75.35. **The same from a halved head, seed 2: 77.6.** Whitened Muon at 2.5 from it: 75.9 | 0.0005, 64, 3: 54.45; **halved head: 59.0** |
| CIFAR-10 | 0.001, 128, 2: 86.35. **0.0005, 64, 2: 87.45**; halved head: 86.95. 0.0003, 64, 3: 86.85 | 0.0005, 64, 3: 72.25. 0.0002, 32, 2: 73.5; **halved head: 74.0** |
| Chat, loss | 0.003, 32, 1: 1.892. **0.006, 64, 2: 1.897, accuracy 58.2** | 0.002, 32, 1: 2.368. **0.005, 32, 2: 2.378, accuracy 52.3** |
| Speech, word error rate | 0.002, 32, 3: 2.34. **0.001, 32, 3: 1.56** | 0.002, 32, 4: 5.66. **0.001, 32, 8: 4.20** |

## Chains

| Product's score; loss | Seed 1 | Seed 2 | Seed 3 | At 209b70a9 |
|---|---|---|---|---|
| CIFAR-100 | 72.9; 0.946 | 73.8; 0.940 | 73.65; 0.936 | Seeds 1 and 2: 74.05, 73.25 |
| CIFAR-10 | 82.75; 0.494 | 82.5; 0.490 | 82.7; 0.488 | Seed 2: 81.95 |
| Chat | 56.5; 2.009 | 56.6; 2.008 | 56.0; 2.009 | |
| Speech | 2.83; 0.024 | 2.73; 0.022 | 4.00; 0.038 | Seed 2: 2.54 |

- Plain transformers in float32 gave the same word error rate as the product. On photos it scored 0.1 to 2 points higher (F1273). The JPEG thumbnails or bfloat16 may cause that; it was not isolated.
- At 209b70a9, the gate refused 6 of 16 nearly single-class CIFAR-100 turns, five for low confidence (F1231). Now it refuses 1 of 24.
- Steering raised the rate from 1 to nearly 5 on CIFAR-10, and to the ledger's limit of 8 times on speech. Whether that explains their gaps was not tested, because nothing may be tuned on them.
- On real processes at 209b70a9, audits waited minutes behind a steering job and stopped the chain (F1270). With that fixed and bfloat16 allowed, 73 photo turns took 582 s instead of 1,455 s for 71, on less busy cores.
- The real speech run used every collection, but was stopped before its final check of the ledger.
- A real chat run at 26a62ef1 was stopped after 11 honest turns, all accepted. That at 209b70a9 was stopped at 22 versions. Pooled training on as many collections reached 54.8 and a loss of 2.058, against its 54.4 and 2.139.

Honest turns alone reached 82.5 and 0.498 on CIFAR-10 with seed 1, and 4.10 and 0.0375 on speech with seed 3, so the cheaters do not explain the gaps.
With them, those losses changed by -0.8% and +2.0%. At 209b70a9, pooled tokens with seed 1 had a recall of 65 alone, 41 under `flipped-class` and 51 under
`diluted-flipped-class`; `small-sign-flip`, `disguised-labels` and `reused-data` changed the loss by 0%, -0.7% and -1.0%.

## With the final defaults

Offline chains with depth 5, the derived bits and 10% cheaters. Seed 1 of CIFAR-100 is from 9ddd6480, and the others from bb5b99fd; the commits between change only a trained version 0.
**All three splits are new,** so compare shares and not scores with the tables above. Scores are the product's. CIFAR-10, single strategies and real processes were not run again.

| Figure (target) | CIFAR-100, accuracy; seeds 1, 2 | Chat, token accuracy; seed 1 | Speech, word errors; seeds 1, 2, 3 |
|---|---|---|---|
| Honest collections | 72 of 104 to 600 | 29 of about 104 | 45 of 104 |
| Operator alone; its loss | 57.6; 1.656 | 51.9; 2.365 | 5.3; 0.078 |
| Relay; its loss | 74.75, 75.2; 0.892, 0.858 | 53.0; 2.208 | 5.3, 4.5, 4.4; 0.056, 0.042, 0.041 |
| Pooled; its loss | 77.9; 0.787 | 54.0; 2.125 | 2.7; 0.048 |
| Gap in points (2) | **3.2, 2.7** | 1.1 | **2.5**, 1.8, 1.7 |
| Share of the gain (80%) | 84, 87% | **50%** | **0, 31, 35%** |
| Honest turns refused (3%) | **5** and 1 of 72 | **1 of 29** | **14, 9** and 2 of 45 |
| With nearly one class (5%) | 0 and **1** of 8 | | |
| Paid under a fifth of the chain's mean (15%) | 10 and 6 of 72 | 2 of 29 | **38, 19, 20** of 45 |
| Paid turns of strategies without data | 0 of 4 | 0 of 1 | 1 of 6, with 5 credits |

- The baselines are Muon with seed 0, and had one run each at the best settings above; chat had two, and each cell is its better one. So the true gaps may be larger. Plain transformers scored seed 1 of CIFAR-100 at 75.5, on 5,000 photos.
- **Speech is no longer worse than the operator alone, but its turns now earn little.** [Version 0](version-0.md#muon-until-the-loss-stops-falling-f1191) nearly solves the secret examples, which are from five other speakers than the test set.
  Steering then raises the rate to between 4 and 5.3 on noise (F1213), and the slope test refuses turns. With seed 1 and a weaker version 0, no turn was refused and the mean pay was 14 credits instead of 1, but the export had 7.9 word errors.
- All five refusals in seed 1 of CIFAR-100 were for `group_harm`, at rates of 3.4 to 4.7.
- Ten of its 72 turns earned nothing: those five, and five with a level of 1 or 2, below the threshold that follows the median. Four of these had nearly one class. In seed 2, 6 did, and on pooled tokens with seed 0, 4 and 2. No threshold was changed, because it limits the pay of deltas from public versions.
- Chat has 29 collections of the 45 written; the others probably fell below the minimum size once unusable examples were skipped. Its version 0 has a secret loss of 2.298, against 2.349 when `whitened-muon` trained it.
- The same chat chain with the full orthogonalization instead of the clipped update reached 52.9 and a loss of 2.208, against 53.0 and 2.208, in one run each.

## Attacks on the tuning seed

Pooled tokens, seed 0, the optimizer `natural`, and earlier thresholds. Cells are accepted turns, and the loss against honest turns alone.

| 24 among 216 honest turns | | 12 among 108, with four times the hidden harm | |
|---|---|---|---|
| `small-sign-flip` | 0; -0.5% | `sharpest-direction` | 11; -0.4% |
| `sampled-labels` | 3; -0.8% | `overconfidence` | 12; -2.7% |
| `averaging-with-rollback` | 0; -0.2% | `underconfidence` | 0; -1.0% |
| `training-with-rollback` | 21; -1.2% | `training-with-rollback` | 8; -2.6% |
| `disguised-labels` | 23; -2.9% | `disguised-labels` | 10; +0.3% |
| `lowered-rate` | 24; -3.6% | `raised-rate` | 2; -0.5% |
| `flipped-class` | 22; -1.4%; recall 72 to 55 | `flipped-class` | 11; -2.4%; recall 81 to 14 |

## Custom tasks against f206eecc

Forty honest offline turns of at most 48 steps, at 29f0c490. Cells are seeds 1 and 2. **Five of ten losses are higher by 0.6 to 2.1%**, and the two tasks near a plateau then paid almost nothing (F1275, [since fixed](plateau-pay.md#the-fix)).

| Task | Loss before | Loss now | Refused before; now | Mean credits before; now |
|---|---|---|---|---|
| `colorizer` | 0.428, 0.434 | 0.425, 0.433 | 4; 4 | 6; 2 |
| `many-classes` | 1.056, 1.295 | 1.050, 1.323 | 0; 0 | 23; 18 |
| `mlp` | 0.473, 0.437 | 0.478, 0.439 | 2; 1 | 19; 1 |
| `recurrent` | 1.402, 1.356 | 1.397, 1.375 | 2; 0 | 25; 18 |
| `resnet` | 1.386, 1.348 | 1.404, 1.330 | 4; 0 | 16; 17 |

## What failed, and wrong guesses

- **"Damage inside an honest turn adds up."** The carrier's new examples outweighed it. `lowered-rate`, which adds the recent trend, was the best chain of its series: try momentum across turns.
- **The cheap task kept `natural` after the default had changed.** A test for relabelling was tuned on it, and saw nothing under whitened Muon.
- **Spoken English digits at 0 to 10 dB** were solved by the operator alone (0.6% word error rate). At -15 to -8 dB, it had 50.0 and pooled training 44.5.
- **"A chat chain takes 20 CPU minutes."** It takes about 50 with version 0, and five threads only doubled its speed.
- On busy cores, reading 7,000 short recordings took over six minutes, mostly waiting in the resampler (F1272).

Not run: single strategies on chat or on the full CIFAR-100 task, any chain beyond 240 turns, and whisper-tiny with its whole window.
