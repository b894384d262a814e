# The preconditioned recipe

**[A later entry](fixed-rate.md) changes the direction, the label prior, the update size and the rate.**

A relay with AdamW ends far below pooled training. The proposal was one pass per turn, preconditioned with the population's [metric](metric.md).

**Decision: pretrained models use Muon on gradients that are whitened on both sides,** with Polyak's step size and a [steered rate](rate-steering.md).
On tuning data it closes two thirds of AdamW's gap on photos. **The target of 2 points is met on chat, and missed on photos (3.2) and speech (2.6).**

| Accuracy (loss) | Photos, 100 classes | Chat | Speech |
|---|---|---|---|
| Version 0 | 38.7 (2.44) | 50.7 (2.38) | 62.5 (1.08) |
| AdamW at 0.0002 | 57.1 (1.48) | | |
| **Defaults, in the product's session with codec and steering** | 63.6 (1.28) | 55.6 (1.97) | 69.2 (0.86) |
| The same chain, exporting 32 versions | 63.7 (1.28) | 55.9 (1.97) | 70.4 (0.84) |
| Pooled | 66.8 (1.18) | 56.5 (1.89) | 71.8 (0.79) |

Pooled training had four settings on photos, and one each on chat and speech, against dozens for the relay. The true gaps are probably larger.
An export of `4 + version // 2` versions looks better than the present `4 + version // 4`, although it lost 0.2 after 28 turns on photos. It was found after the reported runs had started, and is not adopted.

## Method

| Workload | Trained part | Collections | Test examples |
|---|---|---|---|
| CIFAR-100 | Top 3 blocks of DINOv2-small on 9 of 65 cached tokens, and a head | 60 of 100 or more, Dirichlet(0.3); every tenth is 95% one class | 10,000 |
| The same with 10 merged classes | The same | The same | 10,000 |
| Chat: MultiWOZ 2.2 | Top 3 blocks of SmolLM2-135M | 50 of 104, one intent each | 1,024 |
| Speech: AudioMNIST with loud noise | Whisper-tiny's top decoder blocks, 2 s window | 50 of about 104, one speaker each | 1,024 |

Chains have depth 4, no gate and no cheaters. Chat and speech report the accuracy per token. Each cell is one chain on one seed, and half a point is noise.
The options below ran in a scratch loop without the codec, at fixed rates, with most examples read at the oldest version.

## What each change gained

Each cell is the accuracy before and after one change. Baselines differ between rows, and a change of the direction or update size has its own rate.

| Adopted | 100 classes | 10 classes | Chat | Speech |
|---|---|---|---|---|
| Whitened Muon instead of the natural direction | 61.2, 60.9 | 55.3, 57.0 | 53.5, 54.4 | 61.3, 65.5 |
| A metric at all, with Muon | 60.3, 63.6 | | | |
| Strengths 10 and 1 (speech: 5 and 1, rank 64) instead of 30 and 3 | 62.9, 63.5 | | | 60.9, 61.3 |
| A new head multiplied by 0.4 (the product: 0.5) | 61.2, 62.5 | 50.8, 54.3, also at a lower rate | | |
| `rebase_alpha` 1 instead of 0.75, 127 turns, at a rate that was too low | 64.3, 66.3 | | | |
| Label prior 1 instead of 4 | 62.9, 63.3 | | | |
| Label prior 0.3 instead of 1, at a higher rate | 63.7, 63.6 | 57.0, 58.3 | | |
| Updates of about 35 examples instead of up to 128; only for chat and speech | 63.7, 62.9 | 57.0, 56.0 | 54.2, 54.4 | 66.9, 67.9 |
| Training norms and biases too, so that the metric covers every tensor | 66.3, 66.3 | 57.0, 57.1 | | 69.4, 69.4 |

| Not adopted | Before, after (100 classes unless stated) |
|---|---|
| A second pass on the same view | 63.6, 63.1; chat 54.4, 54.6 |
| Public momentum: adding a moving mean of recent deltas, at a lower rate | 63.6, 62.6; speech 70.3, 70.2 |
| Gradients taken nearer the mean of recent versions, at a higher rate | 63.6, 61.7 |
| Rank 383; 16 | 61.6, 61.4; 63.6, 63.3 (speech 70.3, 70.3) |
| Strengths 300 and 30 at rank 383 | 61.6, 58.7 |
| A metric every 8 versions | 61.6, 61.5 |
| Muon on gradients whitened on the input side only | Speech 66.9, 66.3 |
| Five Newton-Schulz iterations instead of three; damping the top 6 singular directions further | 10 classes: 57.0, 56.9; 57.0, 56.9 |
| Scales that ignore the weights' norms | 61.6, 59.5 |
| A tenth of the head's rate; other rates by block or layer type | 62.5, 62.5; 61.6, 61.2 to 61.3 |
| A smoothed step size instead of Polyak's | 61.2, 60.6 |
| Updates of up to 256, so that large collections take fewer steps | 61.6, 59.0 |
| Label smoothing; a logit margin; generalized cross-entropy; weights against frequent classes | 61.2, 60.9; 62.5, 60.4; 61.2, 60.5; 61.2, 61.1 |
| A first pass on `training_data` after fitting the head | 61.2, 60.7 |
| Lowering the rate to 0 at a known end | 10 classes: 58.3, 57.9 |
| Refitting the export's bias on the secret examples; on the test set, as an upper bound | 63.0, 63.3; 63.0, 64.2 |

## What the gap consists of

| | Relay | Depth 1 | Unskewed collections | Pooled |
|---|---|---|---|---|
| 100 classes | 63.6 | 0.4 more, with the natural direction | 65.8 | 66.8 |
| 10 classes | 58.3 | 59.0 | 60.2 | 60.8, one setting |

**Skew is two thirds of it.** Nothing that was tried recovers that part. With the defaults, depth 16 ends at 61.5 on photos, and depth 12 at 69.0 on speech.

## Other kinds of model

These ran in the product's session. AdamW had one untuned rate.

| Model | AdamW | Whitened Muon | Default |
|---|---|---|---|
| Last stage of a pretrained ResNet-18, CIFAR-100, 40 turns | 42.6 | 51.0 | Whitened Muon |
| Adapters of rank 8 in the 3 DINOv2 blocks, 40 turns | 55.5 | 55.7 | AdamW: a tie, and cheaper |
| An MLP from random weights, Fashion-MNIST, 60 turns | 76.2 | 85.5 | Unchanged: one task is too little evidence, and a custom loss may be negative |

## Cost

A step is one micro-batch, whose gradient accumulates across rebases. Reading the weights applies what is pending, so the serial path has one micro-batch and one update.
For 24.8M parameters of SmolLM2 on one thread, they take 0.4 and 1.2 s in bfloat16, and 1.8 and 2.6 s in float32. The optimizer has no state besides the gradient.

## Wrong guesses

- **"The two directions tie,"** as the prototype found. They do with 100 classes. Where a collection has one speaker, one topic or few classes,
  its gradient has a few dominant directions, and the natural direction oscillates: speech diverged at 6 times its best rate.
- **"Version 0 should be calibrated."** An underconfident head gives every example a gradient for the blocks below it. At 0.15 and a high fixed rate, the chain diverged. With 10 classes, whose fitted head was overconfident, 0.4 beat 0.5 by 1.2 points, so the factor deserves more tuning.
- **"The head version is nearly as good as the export."** With the natural direction on chat, it had 41.0 and the export 53.3.
- The session first let this optimizer run during the backward pass, which only a tensor of 262,144 values triggers (F1210). The tests' models were smaller.

## The earlier prototype

It compared the natural direction at rank 128 with the recipes of 0.3.0, which the tables below call today's. Its code is `benchmarks/recipe_chain` at commit f206eecc.

### Method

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

### Accuracy with 10% cheaters and the gate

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

### Forms of the covariances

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

### Tuning on seed 0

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

### What failed, and wrong guesses

- **"`init`'s version 0 is the best start."** A fitted head alone ended 2.7 points higher. The cause was not isolated.
- **The first text chains diverged,** to a loss of 19 after 8 turns. Three of GPT-2's 768 final features hold nearly all of the second moment, and its logits
  are near -60. The low-rank inverse subtracts nearly equal terms, which bfloat16 cannot do. It now runs in float32, the benchmark centers the head,
  and text starts from `init`'s version 0. These changed together, and an uncentered head was not tried again.
- **"Smaller batches or more bits help."** Neither did.
- **"The new recipe explains the whole gain."** Tuning today's Muon, with a fitted head, gives about two thirds of it on photos and all of it on text.
