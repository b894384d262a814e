# Pay and exports on a plateau (F1275, F1234)

Honest pay fell from 19 credits to 1 on `mlp`, and from 6 to 2 on `colorizer` ([pooled-comparison.md](pooled-comparison.md)).

**Cause: an SGD turn mostly repeats the directions of recent turns, and the slope of the remainder is near that of noise.
Fix: score the preconditioned delta.** The first sections predate that [fix](#the-fix).

All figures are from `benchmarks/offline_chain` with tuning seeds 11 and 12, and cells give both. A custom task had 40 honest turns of at most 48 steps, and
1,024 secret examples. `filtered-noise`, `filtered-averaging`, `history-mixture` and `obfuscated-averaging` were each priced 6 times per chain, so their means are imprecise.

| | `mlp`, SGD | `colorizer`, SGD | `mlp`, `whitened-muon` |
|---|---|---|---|
| Cosine with the span of the last 16 deltas | 0.78, 0.79 | 0.84, 0.90 | 0.11, 0.08 |
| Slope on 1,024 examples, in standard errors | 1.16, 0.88 | 4.31, 3.66 | 2.31, 2.32 |
| Its part inside that span, which is not paid | 0.76, 0.41 | 3.43, 3.30 | 0.01, 0.04 |
| Mean level; standard normal noise has 0.9 | 0.9, 0.9 | 1.4, 0.5 | 4.6, 4.6 |
| Turns under suspended pay | 30, 32 | 0, 8 | 0, 0 |
| Turns with a reward above 0 | 6, 7 | 12, 3 | 29, 33 |
| Turns not accepted | 2, 0 | 6, 9 | 7, 3 |
| Mean honest credits | 1.1, 1.4 | 5.8, 3.2 | 12.0, 13.8 |
| Mean credits of the best probe | 0.8, 0.8 | 2.5, 0.8 | 3.5, 1.7 |
| Test loss of version 0 | 0.486, 0.490 | 0.426, 0.447 | 0.562, 0.571 |
| Test loss of the export | 0.451, 0.459 | 0.426, 0.451 | 0.456, 0.451 |

The `mlp` chain lowers the loss by 6 to 7% and is underpaid. The `colorizer` chain does not improve on version 0.

## Options

- **Wrong guess: the audit's own gradient reads too few examples.** It reads 384 of 1,024. On the same turns, all 1,024 paid 0.7 and 0.9 credits on `mlp`, and 5.9 and 3.7 on `colorizer`.
- **That gradient at the parent** paid 0.7 and 0.9, and 5.7 and 3.8. In one `colorizer` chain, `filtered-averaging` then earned as much as honest turns.
- **Paying the part inside the span** would favour a cheater: on `mlp`, `obfuscated-averaging` has a whole slope of 1.76 and 1.18, above the honest one.
- **`whitened-muon`** restores most of the pay at an equal loss. It is not the default: it was run on one task, more turns were not accepted, and a probe earned 0.29 of honest pay
  in one chain. Run it on all five custom tasks next.

## The fix

In the metric, a few steep directions make up most of an SGD delta. They follow the turn's skew and its last batches, and also dominate the standard error.
What the examples teach is in the flat directions. So the audit now multiplies the delta by the inverse metric, keeps its norm, and scores that direction.
Cells are the mean level and the mean honest credits of the same 40 turns, with seeds 11; 12.

| Power of the metric | 0, as before | -0.5 | **-1** | -1, without the audit's own gradient |
|---|---|---|---|---|
| `mlp`, SGD | 0.9, 1; 0.9, 1 | 1.9, 5; 1.7, 4 | 2.7, 18; 2.5, 18 | 3.8, 20; 2.9, 19 |
| `colorizer`, SGD | 1.4, 6; 0.5, 3 | 3.7, 11 | 6.0, 17; 5.6, 17 | Seed 12: 4.3, 13, and `filtered-averaging` earns 12 |
| `many-classes`, AdamW | 5.8, 19 | 6.3, 19 | 5.4, 18 | |
| `recurrent`, AdamW | 5.7, 22 | | 3.2, 19 | 2.6, 18 |
| `resnet`, AdamW | 2.1, 10 | | 4.3, 18 | 5.1, 16 |
| `classification`, Muon, 16 turns | 3.1, 15 | | 4.2, 21 | 4.2, 22 |
| The same on Fashion-MNIST, turns of 9 steps, seed 0 | 1.5, 1 | | 3.2, 20 | |
| `masked-photos` on it, Muon, 30 turns, seed 0 | 7.2, 18 | | 12.2, 20 | |
| `text`, Muon, 30 turns, seed 0 | 16.4, 22 | | 15.4, 24 | |

It applies to Muon, and to a task's own `torch.optim.SGD`. I first left Muon out, until a run on real processes paid about 6 of 45 turns of `classification`.
Offline, 35 instead of 5 of 40 are now paid, and six strategies without data earn at most 0.08 of honest pay. AdamW gains on one task and loses on another, so `resnet` remains underpaid (F1581). A power of -0.5 may suit it.
The sketches of the two kinds cannot be compared, so each kind has its own file, and a change of the optimizer replays the chain.

**The first version opened a worse hole, which the four probes above missed.** SGD applies little of the scored direction, so an old delta's stays downhill.
The table has the pay of `extrapolation`, a sum of deltas older than 16 versions, over honest pay on `mlp`.

| Change, cumulative | Versions 0 to 79 | Later |
|---|---|---|
| The span of 16 deltas | 1.9 | 4.7 |
| The span of 448 | 0.35 | 0.40 |
| No pay above a cosine of 0.6 with that span | 0 in a replay of one chain | 0 |

The remainder came from sketches in an earlier metric: with one metric for the whole chain, it was about a quarter as large. Those sums have cosines of 0.78 to 0.93, and honest turns at most 0.24
in 100 turns. Seven other strategies without data earned at most 0.23 of honest pay before that limit. **Not measured:** a sum that is padded to a lower cosine, and one of deltas older than 448 versions.
Pay on `mlp` is suspended from about version 160 on, although the loss still falls slowly.

On `colorizer`, 40 turns do not improve on version 0, yet they are now paid. The score measures what a turn's examples could teach, and this optimizer wastes it.

### Against the release

Seeds 1 and 2, with `--split-seed` equal to the seed, 40 honest turns of at most 48 steps, at 9ddd6480. The release's figures are [earlier ones](pooled-comparison.md#custom-tasks-against-f206eecc),
and were not run again. Their version 0 and their photos may differ.

| Task | Loss of the release | Loss now | Refused of 80: release; now | Mean credits: release; now |
|---|---|---|---|---|
| `colorizer` | 0.428, 0.434 | 0.429, 0.429 | 4; **17** | 6; 18 |
| `many-classes` | 1.056, 1.295 | **1.088**, 1.209 | 0; 0 | 23; 16 |
| `mlp` | 0.473, 0.437 | **0.476, 0.441** | 2; 1 | 19; 21 |
| `recurrent` | 1.402, 1.356 | 1.385, 1.262 | 2; 0 | 25; 19 |
| `resnet` | 1.386, 1.348 | 1.386, **1.357** | 4; 0 | 16; **11** |

The formula aims at a mean of 22 credits. With a version 0 that [Muon trained](version-0.md#muon-until-the-loss-stops-falling-f1191), `whitened-muon` reaches 0.415 and 0.401 on `mlp`
with the tuning seeds, against 0.447 and 0.454 for its own SGD. It should be tried as the default for custom tasks.

## The export's window

Each row averages the versions of the same two chains in two ways. The limit of 32 versions stays, so exports from version 112 on are unchanged.

| Averaged versions | `4 + version // 4` | `4 + version // 2` |
|---|---|---|
| `mlp`, loss | 0.4506, 0.4590 | 0.4473, 0.4539 |
| `mlp` with `whitened-muon`, loss | 0.4556, 0.4512 | 0.4481, 0.4467 |
| `colorizer`, loss | 0.4261, 0.4512 | 0.4253, 0.4462 |
| CIFAR-100 on pooled tokens, 72 turns, accuracy | 59.4, 59.7 | 60.5, 60.2 |

The longer window is better in all eight chains. Without the limit, 40 and 39 versions reached 60.3 and 59.9 on CIFAR-100.
