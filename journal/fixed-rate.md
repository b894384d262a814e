# One optimizer at a fixed rate

On a chain of 770 turns, release 0.5.0 stopped learning near turn 500, and ended 12 points below pooled training. [Steering](rate-steering.md) had raised its rate from 1.05 to 4.2, and the export averaged only 32 versions.
Separate small models disagreed on the remedy: `natural` at a fixed rate, or whitened Muon at a decaying one. They had never run in the product's session.

**Decision:**

1. The rate is set once, and is neither steered nor decayed. It is 1.2 unless trial turns object.
2. `whitened-muon` stays the optimizer of all pretrained models, but equalizes only 16 singular values. That matched or beat both candidates.
3. The label prior is 3 instead of 0.3.
4. An update has about 128 examples in every task, and a turn has the nearest number of updates.
5. Whitened quantization is not built.

## Result

These runs have the product's gate, and the long ones 10% cheaters. Cells are accuracy in percent (loss). Seeds from 100 on were not used for tuning.

| At depth 4 and 0.65 bits | Operator alone | 0.5.0 | Now | Pooled | Gap; share of the gain |
|---|---|---|---|---|---|
| Tiny ImageNet, 770 turns, seed 100 | 26.1 | 53.0 (1.878) | 60.7 (1.549) | 65.2 (1.350) | 4.5; 88% |
| Seed 101 | 25.5 | | 60.7 (1.564) | 65.9 (1.374) | **5.25**; 87% |
| Seed 1, 774 turns | 26.1 | | 61.3 (1.527) | 65.7 (1.352) | 4.4; 89% |
| CIFAR-10, 320 turns, seed 100 | 71.8 | | 82.5 (0.516) | 84.6 (0.448) | 2.0; 84% |
| Seed 1, 329 turns | 69.8 | | 81.4 (0.542) | 84.5 (0.546) | 3.1; 79% |
| Chat, 333 turns, seed 1, 2,048 secret examples | 40.5 | | 49.5 (2.082) | 51.8 (1.926), on another split | 2.4; about **79%** |
| Chat, 30 turns, seed 1, 1,024 secret examples | 40.3 | 43.2 (2.509) | 43.3 (2.471) | | |
| Speech, 45 turns, seed 1: word errors | 6.6 | 4.4 (0.049) | 4.4 (0.047) | 2.7 (0.031) | 1.7; 58% |
| `photo-classes` with three blocks at 112 pixels, 100 classes of Tiny ImageNet, 60 turns, seed 1 | 48.7 | 70.9 (1.121) | 71.0 (**1.146**) | | |

**The goals were 5 points and 87% on photos, and 80% on chat. One of two new seeds misses the first, and chat is at the edge.** In the last four rows, version 0 stands for the operator alone.
The short photo chain has the same accuracy as with 0.5.0, whose gate refused 10 of its turns, but a 2% higher loss.

On seed 100, honest turns alone reached 61.0 (1.534), depth 16 reached 60.5 (1.554), and 1,024 secret examples 61.2 (1.517), on another split. The recall of the relabelled class fell from 32 to 21%, which is 2 of its 19 test photos.
A chain of 770 turns takes 520 s of one core, of which training is 85, the codec 30, and the validators' work 380. With 0.5.0 it took 1,200.

## Method

| Workload | Trained part | Collections | Secret; test examples |
|---|---|---|---|
| Tiny ImageNet, 200 classes | DINOv2-small's last block and a head, on 5 pooled tokens, 1.9M parameters | 697 of 100 to 400 (mean 125), Dirichlet(0.3) | 4,096; 4,096 |
| CIFAR-10 | The same | 296 | The same |
| Chat: Schema-Guided Dialogue | SmolLM2-135M-Instruct's last block, 3.5M, with a frozen head for 2,048 tokens | 300, mostly of one service each. An example is the last 7 tokens of a prompt and the first 10 of its reply. | 4,096; 2,048 |
| Speech: Arabic Speech Commands | The scenario's two decoder blocks of whisper-tiny, with a window of 2 s and model-written transcripts of the 40 keywords | 45 of 104, one speaker each | 1,024; 1,024, of other speakers |

The first three are `benchmarks.offline_chain.long_chain`. The options below ran in a loop around the product's version 0, session, metric and codec, **without gate or cheaters**, on seed 1, at depth 4 and 0.65 bits.
Scores are those of the running average before the [bias refit](bias-refit.md). Each cell is one chain. Between neighbouring rates the accuracy jumps by up to a point, so the loss is the better guide. Speech reports the word error rate.

| Start and baselines, seed 1 | Tiny ImageNet | CIFAR-10 | Chat | Speech |
|---|---|---|---|---|
| Version 0 | 24.9 (3.820) | 69.8 (1.164) | 40.1 (2.693) | 6.6 (0.088) |
| Operator alone, Muon | 26.1 (3.459) | 69.8 (0.866) | 38.4 (2.786) | |
| Pooled, best | 65.7 (1.352) | 84.5 (0.546) | 51.8 (1.926) | 2.7 (0.031) |

Pooled runs, as rate, batch and epochs of Muon:

- Tiny ImageNet: **0.0006, 128, 3: 65.7.** 0.001, 128, 3: 65.5. 0.002, 128, 3: 64.5. 0.001, 128, 5: 63.6. AdamW at 0.0005, 128, 4: 64.5. With two trained blocks, 0.001, 128, 3: 60.7.
- CIFAR-10: 0.001, 128, 3: 84.5. 0.0005, 64, 2: 84.3 (0.482).
- Chat: 0.003, 64, 2: 50.3. **0.005, 64, 3: 51.8.** 0.005, 64, 5: 51.1.
- Speech had one run: 0.001, 32, 3.

## The direction

| Each at about its best rate | Tiny ImageNet | CIFAR-10 | Chat | Speech |
|---|---|---|---|---|
| `natural` | 61.6 (1.523) | 81.5 (0.535) | 49.5 (2.067) | 4.6 (0.056) |
| 0.5.0's whitened Muon | 62.0 (1.515) | 81.8 (0.529) | 49.5 (2.094) | 4.3 (0.050) |
| The same with updates of about 48 examples | | | 49.4 (2.115) | 4.3 (0.045) |
| 8 singular values equalized | 62.0 (1.514) | | | |
| **16** | 61.9 (1.503) | 81.7 (0.532) | 49.9 (2.067) | 3.9 (0.046) |
| 32 | 62.0 (1.493) | | | |

0.5.0 ran Newton-Schulz iterations up to a width of 512, and equalized 128 values of a wider matrix. A skewed collection has a few dominant directions, which must be damped.
Amplifying all the others probably adds mostly noise, and spends the codec's bits on it. With 16, chat and speech need no smaller updates, so that special case is gone too.

`natural` was the default for ten minutes, for its speed, with an exception for speech. One direction for a 4,096 x 1,024 matrix took 20 ms of one core with `natural`, 49 ms with 16 values, and 67 ms with 128.
[A later form](member-slot.md#muon-without-a-whitened-matrix) removed most of that difference.

## The rate

| Fixed rate: accuracy (loss) | `natural` | 0.5.0's whitened Muon |
|---|---|---|
| Tiny ImageNet | 0.46: 60.0 (1.616). 0.8: 61.4 (1.528). 1: 61.6 (1.527). 1.2: 61.6 (1.523). 1.3: 60.6 (1.525). 2: 59.8 (1.562) | 0.32: 58.7 (1.663). 1: 62.0 (1.515). 2: 60.7 (1.570) |
| The same after 50 turns | 0.46: 37.3. 0.8: 40.7. 1: 41.1. 1.2: 41.8. 1.3: 43.0. 2: 41.9 | 0.32: 35.8. 1: 42.7. 2: 42.4 |
| The same with two blocks | 1.2: 57.4 (1.684). 2: 55.4 (1.725) | With 16 values, 1.2: 58.0 (1.677) |
| CIFAR-10 | 0.23: 79.3 (0.614). 0.46: 80.5 (0.570). 1: 81.4 (0.549). 1.3: 81.5 (0.535). 2: 81.6 (0.545) | 0.12: 77.6 (0.664). 0.25: 79.5 (0.605). 1: 81.3 (0.537). 2: 81.8 (0.529) |
| Chat | 0.6: 49.5 (2.067). 1.2: 49.2 (2.105) | 0.6: 49.5 (2.094). 1.2: 49.4 (2.131) |
| Speech | 0.5: 6.0 (0.074). 1.2: 5.9 (0.063). 2.5: 4.6 (0.056) | 1.2: 5.2 (0.057). 2: 4.3 (0.050). Updates of 48: 0.5: 5.7 (0.066). 1.2: 5.3 (0.055). 2.8: 4.3 (0.045). 3.4: 3.9 (0.045) |

**The best rate after 50 turns is close to the best after 700.** Polyak's step shrinks with the loss by itself: at a rate of 1.2, the median matrix changed by 10% at version 0, by 3% over the first third, and by 1.8% over the last.
No chain here is longer than 774 turns, so 40,000 is an extrapolation. `decay_version_count` remains for an operator who sees the export's loss stall.

| Tiny ImageNet, rate over `sqrt(1 + n / d)` | Decaying | Fixed at 1.2 |
|---|---|---|
| `natural` from 2, d = 100 | 60.1 (1.536) | 61.6 (1.523) |
| `natural` from 0.74, d = 100 | 59.2 (1.634) | |
| 0.5.0's whitened Muon from 0.51, d = 100 | 58.0 (1.689) | 62.0 (1.515), at 1 |
| 16 values from 1.7, d = 300 | 62.2 (1.506) | 61.9 (1.503) |

### The rule

Three trial turns run at 1.2, and each is scored on 256 other secret examples.

- If they raise that loss by over 2%, the rate falls until they do not. Chat got 0.53 to 0.55.
- It also falls while they change the median matrix by over half, which is four times the most on these workloads. In a tiny language model with random weights, a turn at 1.2 changed it by nine times its norm, but the loss saturated and rose by only 1%. Five such turns raised the export's loss.
- If they lower it, and change the median matrix by under 2.5%, the rate rises toward that change, up to 3. It must still lower the loss, and pass the long trial of [F1761](bugs/F1761-steered-rate-stops-chain.md). Speech got 2.1, and the unpooled photo scenario 1.5.
- Pooled tokens keep 1.2.

The constants come from these four workloads, and the second case from speech alone. The target scenario's DINOv2-large did not run here.

| Rules that failed | Why |
|---|---|
| The rate at which one turn changes the median matrix by 5%, from a smaller model of the recipe | It gave 0.46 on photos, which costs 1.5 points. The product halves its fitted head, so the first steps are three times the later ones. |
| The minimum of the held-out loss along a trial turn | It is at 1.25 on Tiny ImageNet and 1.3 on CIFAR-10, but at 0.28 on chat and 1.5 on speech, about half of their best rates. |
| 0.5.0's first rate, from the curvature along a trial turn | It gave 0.61 on CIFAR-10 and 0.63 on speech. |
| Raising the rate whenever updates are small and harmless | A late head has small updates too. It gave 1.4 to 1.5 there, which matters to `set-recipe`. Requiring a lower loss keeps 1.2 to 1.3. |

### Upgraded networks

Their factor stays in the ledger, and was 1.75 to 8 in these runs of 0.5.0. Each refresh of the limits halves it while it exceeds 1 and the rate exceeds 1.8. The rate then ends between 0.9 and 1.8, or below the recipe's own.
Halving down to the first rate would leave speech at 0.6. Stored recipes keep their `update_example_count`, and take the new direction and label prior with the client.

## What each other change gains by itself

| Before, after | Tiny ImageNet | Others |
|---|---|---|
| Label prior 0.3, 3; `natural` at 1.3 | 59.8 (1.577), 60.6 (1.525) | CIFAR-10: 81.2 (0.548), 81.5 (0.535) |
| Updates rounded up, to the nearest; `natural` | 60.8 (1.534), 61.6 (1.523) | |
| Depth 4, 16; `natural` | 61.6 (1.523), 61.5 (1.542) | |
| Depth 4, 16; 16 values | 61.9 (1.503), 62.0 (1.508) | CIFAR-10: 81.7 (0.532), 81.9 (0.540). Chat: 49.9 (2.067), **49.0 (2.109)**; 49.3 (2.079) at 8, and 49.2 (2.083) at 10. Speech at rate 2.1 and depth 16: 4.4 (0.051) |
| 0.65 bits, 2.25; `natural` | 61.6 (1.523), 63.3 (1.464) | |
| Whitened quantization; `natural` at 1.3 | 60.6 (1.525), 62.1 (1.496) | Chat: 49.5 (2.067), 49.9 (2.048) |
| Whitened quantization; 16 values | 61.9 (1.503), 61.8 (1.490) | |
| Deltas clipped at one reference norm | `natural` at 1.1: 60.7 (1.537). 0.5.0's Muon at 1.2: 61.6 (1.531) | |
| Every tenth collection of one class; rate 1.3, clipped at 1.5 | `natural`: 61.1 (1.538). 0.5.0's Muon: 61.6 (1.561) | |

- Rounding up gave a collection of 129 examples two full steps on 65 each.
- **Whitened quantization gains under 1% of the loss with the chosen direction,** and no accuracy. That does not pay for a bit-exact matrix product in every decoder, or for a metric in every follower.
- **Bits are the largest remaining lever,** at 1.8 points. The earlier finding that more bits gain little came from short chains.
- **Depth costs nothing on photos, but does on chat,** whose share of the gain is 84% at depth 4, 78% at 10, and 76% at 16. A lower rate for deep pipelines was not tried.

## Wrong guesses

- **"The choice is between `natural` and whitened Muon."** The clipped form was tried only to make the update cheaper.
- **"A relative step size transfers between tasks."** At their best rates, photos with one block, CIFAR-10 and chat all settle between 1.4 and 2.4%, but two blocks settle at 0.9%, and lose 2 points at 1.7%.
- **"Speech needs a low rate."** That held on noisy digits. Where the loss is near 0, so is Polyak's step.
