# Pay and exports on a plateau (F1275, F1234)

Honest pay fell from 19 credits to 1 on `mlp`, and from 6 to 2 on `colorizer` ([pooled-comparison.md](pooled-comparison.md)).

**Cause: an SGD turn mostly repeats the directions of recent turns, and the slope of the remainder is near that of noise. It is not fixed.**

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

## The export's window

Each row averages the versions of the same two chains in two ways. The limit of 32 versions stays, so exports from version 112 on are unchanged.

| Averaged versions | `4 + version // 4` | `4 + version // 2` |
|---|---|---|
| `mlp`, loss | 0.4506, 0.4590 | 0.4473, 0.4539 |
| `mlp` with `whitened-muon`, loss | 0.4556, 0.4512 | 0.4481, 0.4467 |
| `colorizer`, loss | 0.4261, 0.4512 | 0.4253, 0.4462 |
| CIFAR-100 on pooled tokens, 72 turns, accuracy | 59.4, 59.7 | 60.5, 60.2 |

The longer window is better in all eight chains. Without the limit, 40 and 39 versions reached 60.3 and 59.9 on CIFAR-100.
