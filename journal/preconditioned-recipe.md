# A preconditioned recipe against today's

A relay ends far below pooled training. A proposal was one pass per turn, preconditioned with covariances of the whole population.
It had never run in the product's session, with its codec, against a tuned form of today's recipe. `benchmarks/recipe_chain` does that.

**Decision: adopt the natural direction with covariances of rank 128 for fine-tuning.** On photos it gains 5.1 to 9.5 points over today's
defaults, and 2.3 to 2.5 over today's tuned Muon, in half of Muon's training time. On text it only ties tuned Muon.
**The target of 2 points below pooled training is met on text, and missed on photos.**

## Method

| Workload | Trained part | Input | Collections |
|---|---|---|---|
| CIFAR-100, CIFAR-10 | Top 2 blocks of DINOv2-small and a head, 3.6M | 112 pixels, pooled to 5 tokens, two mirrored views | 200 to 241 |
| Manuals, fortunes | Top block of DistilGPT2 and a head for 2,048 tokens, 8.7M | 16 tokens | 48 |

Collections have 100 to 3,000 examples (mean about 210) and Dirichlet(0.3) classes or sources. Every tenth is 95% one class. The operator has 1,024
training and 1,024 secret examples. The export is scored on a held-out tenth. Unless stated, the depth is 4, and deltas have 2.25 bits per parameter.
Tuning used seed 0 of CIFAR-100 and of the manuals. Seeds split the same examples differently. Each cell is one chain, and half a point is noise.
Times are CPU seconds in bfloat16 on a busy machine, where the same work varied by half.

The recipe: equal batches of at most 128, no momentum, only linear layers' matrices change. The direction is
`scale * inverse(I + 3 G) @ gradient @ inverse(I + 30 A)`, and the step size is Polyak's. Logits are offset by `log(class count + 4)`.
The covariances are measured at versions 0, 4, 16 and 64 (text: 0 and 16). A classifier's version 0 only has a fitted head.

## Accuracy with 10% cheaters and the gate

Cells are seeds 1; 2; 3. CPU time did not suffice for the missing seeds. The new arm [steers its rate](rate-steering.md) from 2 on every workload.

| Accuracy | CIFAR-100 | CIFAR-10, untuned | Manuals | Fortunes, untuned |
|---|---|---|---|---|
| Operator alone (or version 0, if better) | 37.3; 38.0; 37.4 | 65.4; 65.9; 67.8 | 28.4 | 27.1; 27.8; 27.3 |
| Today's defaults (AdamW, searched rate) and gate | 61.2; 57.7; 58.3 | 76.0; 76.8 | | |
| Today's Muon, tuned, and today's gate | 65.6 | 79.9 | 34.3 | 29.3 |
| **New recipe and gate** | 68.1; 67.1; 67.7 | 82.1; 81.9; 82.4 | 34.3 | 29.5; 29.6; 29.9 |
| Pooled | 72.4; 72.6; 73.9 | 84.8; 85.1; 85.9 | 36.1 | 30.2; 29.9; 29.7 |
| Gap (target: 2) | 4.3; 5.4; 6.2 | 2.7; 3.2; 3.4 | 1.8 | 0.6; 0.3; -0.2 |
| Share of the pooled gain, % (target: 80) | 88; 84; 83 | 86; 83; 81 | 77 | 79; 88; 106 |

Pooled training uses two epochs of Muon on photos, and of the new optimizer on the manuals. That overfitted the fortunes (29.7 on seed 1), so they have one epoch.
Pooled tokens make version 0 weak, which flatters the shares on photos.

## Forms of the covariances

CIFAR-100, seed 1, rate 4, no gate. Sizes assume 2 bytes per value, although the runs used float32. A delta has 1.0 MB.

| Form | MB | Seconds for all measurements; training | Depth 1 | Depth 4 | Depth 8 |
|---|---|---|---|---|---|
| Full | 13.0 | 14; 63 | 69.0 | 68.8 | 69.1 |
| Blocks of 128 | 1.9 | 5; 56 | 67.9 | 67.4 | |
| **Rank 128** | 3.8 | 8; 72 | 68.2 | 68.5 | 68.2 |
| Rank 32 | 0.9 | 6; 53 | 67.2 | 66.7 | |
| Rank 32, from each turn's own examples | 0 | 132; 58 | | 62.8 | |
| Rank 128, from CIFAR-10 photos with labels sampled from the model | 3.8 | 10; 93 | | 67.7 | |

- Local covariances lose 3.9 points at equal rank, and would give the gate no public metric.
- Unlabelled public photos of other classes lose 0.8, and reveal nothing of `training_data`. The two datasets are closely related, so others may lose more.
- Depth costs little here, partly by construction: a step is atomic, the last one runs on the true parent, and 40% of turns have only one.
- At rank 128, Muon on whitened inputs has the same accuracy (68.5), a higher loss (1.112 against 1.087), and 115 s of training.
- 0.6 bits per parameter in today's codec cost 1.7 points (66.8).

## Tuning on seed 0

| CIFAR-100 | Accuracy |
|---|---|
| New, full, strengths 3 and 3: rates 1; 2; 4 | 65.0; 67.6; 68.7 |
| Rate 2: Muon on whitened inputs; whitened on both sides; rank 64 | 67.4; 68.2; 67.1 |
| Rate 2, from the version 0 of `network init` | 64.9 |
| Rank 64, rate 4; with two-sided Muon; 6 bits; an offset of `log(count + 1)` | 68.2; 68.3; 67.5; 67.1 |
| Rank 64, batches of 64, rate 2.5 | 67.0 |
| **Rank 128, input strength 30, rate 4** | 68.3 |
| Today's defaults; AdamW at 0.0002 from a fitted head | 58.0; 62.6 |
| Today's Muon, one epoch: 0.002 from `init`; 0.001 from a fitted head | 64.0; 64.7 |
| Three epochs at 0.001; **at 0.0005**; eight with distillation | 66.1; 66.3; 65.5 |
| Pooled Muon: **0.001, 2 epochs**; with batches of 256: 0.001, 3; 0.002, 2; 0.002, 3 | 73.1; 73.0; 72.8; 72.9 |
| Pooled, new optimizer: rate 1, 2 epochs; 3, 2; 5, 3 | 70.8; 72.8; 72.1 |

| Manuals | Accuracy |
|---|---|
| New, rate 0.3: input strength 3; 100; 30 with batches of 32; 30 with two-sided Muon and batches of 64 | 34.1; 33.7; 33.7; 34.2 |
| New, strength 30: rates 0.6; 1.2 | 35.1; 35.6 |
| Today's defaults; AdamW, 2 epochs; Muon at 0.002; **at 0.005, 2 epochs** | 33.3; 35.3; 33.2; 35.7 |
| Pooled Muon: 0.0015, 3 epochs; 0.003, 2; 0.006, 2; **the new optimizer at 1, 2 epochs** | 35.9; 36.5; 37.0; 37.1 |

The new recipe had about twice as many trials as each other arm, and on text every arm's best rate was its highest. The true gaps may be larger.

## What failed, and wrong guesses

- **"`init`'s version 0 is the best start."** A fitted head alone ended 2.7 points higher. The cause was not isolated.
- **The first text chains diverged,** to a loss of 19 after 8 turns. Three of GPT-2's 768 final features hold nearly all of the second moment, and its logits
  are near -60. The low-rank inverse subtracts nearly equal terms, which bfloat16 cannot do. It now runs in float32, the benchmark centers the head,
  and text starts from `init`'s version 0. These changed together, and an uncentered head was not tried again.
- **"Smaller batches or more bits help."** Neither did.
- **"The new recipe explains the whole gain."** Tuning today's Muon, with a fitted head, gives about two thirds of it on photos and all of it on text.

Not measured: training all layers, adapters, convolutions, chat, speech, real processes, and what deltas or covariances reveal.
