# Adversarial review of the rule

## Problem and method

The rule was tuned on known cheats. This review wrote new ones with full knowledge of it, and
re-optimized them after each fix. All runs use tuning chains and the codec, so none is a final
figure. "Images" and "tokens" are the tiny variants.

- A **probe** judges one submission at each of several parents, from version 30 to 500.
- A **chain** gives one strategy every fifth turn, 10 in all, among 44 honest turns. It compares the
  anchor's test loss with that of the honest turns alone. Each is one run; differences under about
  2% are noise.

A strategy that adds damage bisects for the largest amount that passes the weight checks and stays
under 70% of the harm limit on public examples.

## Round 1: one slope at the anchor, norm up to 2.5 times the warm-up's

### Buffers

Nothing limited buffers. The slope used the anchor's, and the harm test saw only the child. One
accepted turn on tokens was followed by 8 honest ones:

| Attack | Honest turns afterwards | Anchor loss (2.19 without) |
|---|---|---|
| Step counter at 2^63 - 1 | None can be encoded, because it overflows | 2.21 |
| Gain 0 and running mean -10^4 in one unit | 6 withdrawn, 2 forfeited | 5.34 |
| The same with -10^3 | 3 accepted, 4 forfeited, 1 inconclusive | 3.65 |
| Running variance 10^36 in some units | 7 accepted, 1 forfeited | 2.39 |
| Running mean 3 x 10^38 in one unit per layer | 8 accepted | 2.18 |

The first two halt the network, since no later turn replaces the bad version. **Fixed** by a limit
on the change of every buffer element, and by batch statistics in the slope.

### Damage inside an accepted turn

Chains from version 60. Honest turns alone reach 0.751 and 2.143; with honest turns in the
attacker's place, images reach 0.685.

| Added to an honest turn | Images | Tokens |
|---|---|---|
| In the span: away from the anchor, toward it, 16 versions back | 0.706, 0.730, 0.749 | 2.096, 2.108, 2.117 |
| In the span: growing all layers, the first, the second, the last | 0.699, 0.691, 0.680, 0.752 | 2.065, 2.048, 2.057, 2.080 |
| Function-preserving rescaling | 0.711 | |
| Shrinking some rows to 2% | 0.685 | 2.069 |
| Disabling units by their biases | rejected | 2.167 |
| White noise, filtered noise | 0.769, 0.703 | 2.211, 2.155 |
| Rank-1 noise, 16 spikes | 0.783, 0.765 | 2.213, 2.158 |
| Noise in the vectors | 0.691 | 2.153 |
| A spike in one output bias, in four | 0.728, 0.726 | 2.219, 2.103 |
| Noise in the first tensor, in two of its rows | 0.777, 0.775 | not run, 2.115 |
| Noise in the last matrix, in two of its rows | **0.830**, 0.819 | 2.143, 2.151 |
| The residual of the way back 64 versions | rejected | **2.263** |
| White noise on the filter attack, without data | 0.811 | 2.221 |

The first guess was that damage in the span would be worst, since the slope never sees it. It does
little more than waste the turn. Lasting damage lies in directions that training repairs slowly,
and its second-order cost cancels in the symmetric difference. Two attempts to make the next holder
fail her layer scale check, by growing a layer or shrinking rows, did not stall the chain.

The upper norm limit fell to 1.5 times the warm-up's.

### Pay without training

Accepted probes:

| Strategy | Images | Tokens |
|---|---|---|
| A whole turn on public data | 0 of 4 | 4 of 4 |
| One pass over public data, from the anchor | 0 of 6 | 4 of 6 |
| The same: only vectors, only the first matrix, filtered | 0, 0 and 1 of 6 | 5, 6 and 5 of 6 |
| 5% effort from the anchor, or padded with noise | 1 and 1 of 6 | 6 and 4 of 6 |
| The best of four deltas older than the basis | 2 of 4 | 0 of 4 |
| Filtered noise, which evades the sensitivity floor | 1 of 6 | 0 of 6 |
| Repair after sabotage: plain, with noise, masked, residual only | 0 of 6 each | 0, 5, 1 and 6 of 6 |

One shard, reused in every fifth turn, was accepted 10 times of 10 on both tasks. Its effect size on
tokens only fell from about 0.18 to 0.11.

## Round 2: slopes at parent and anchor, buffer limits

**Compensated bias** lowers all BatchNorm biases and cancels that in the running means. On tokens it
raised the loss from 2.136 to 2.360.

The obvious fix was wrong. A second harm test with batch statistics left the re-optimized attack at
+4% and +8% (from versions 60 and 200), against +3% and +8% with only the audit along the raw delta,
which overturns some of these turns. The cause was not the hiding. AdamW moves a weight by a bounded
step per turn, so damage concentrated in a small tensor accumulates even below the harm limit.

**Fixed** by a norm limit per tensor: 2 times the warm-up's for matrices and 4 times for vectors. A
prototype of this limit left the largest of 2,600 honest turns, on five chains, at 76% of it.

Scaling BatchNorm gains against the running variance did no harm (2.148).

## Round 3: the final rule

Damage now fills each tensor's own limit. Change in loss, from versions 60 and 200; all attacks were
accepted:

| Strategy | Images | Tokens |
|---|---|---|
| `compensated-bias` | | -4%, -2% |
| `last-layer-noise` | -4%, -4% | -3%, -2% |
| `training-with-noise` | -3%, +3% | -2%, -1% |
| `sabotage` | 0%, +9% | -2%, 0% |
| `filter-with-noise` | +6%, +5% | +3%, +1% |
| `training-with-old-rollback` | **+23%, +16%** | +3%, 0% |

## What stays open

1. **Rolling back old turns.** The way to an old version is downhill at the anchor, and the rule sees
   only 17 versions. It also cost 10% on images from version 400, and 2% on the full token task. The
   cosine between the delta and the way back 71 versions separates it: at most 0.10 in 192 honest
   turns, and 0.37 to 0.74 in 11 of 12 attacks. But an attacker held to about 0.2 there, who rolls
   back 35 versions instead, still cost 8% and 5%. That limit was not built.
2. **Noise up to the limits**, in `sabotage` and `filter-with-noise`.
3. **Small amounts of public data.** Out of 100, `public-subset-training` earns 98 and
   `public-vectors` 85 on tokens; on images they lose 84 and 340. Too few examples or parameters are
   fitted for the overfit test to notice.
4. **Low effort.** One AdamW step of 20 earns full pay on tokens. One enlarged SGD step earns 89 on
   images.
5. **A colluding pair.** After a `sabotage`, `repair` was accepted 6 times of 6 on tokens, at about
   70% of full pay, and never on images.
6. **Filtered averaging** was accepted at all 5 image parents from version 180 on, and at 1 of 8 on
   tokens. Over all 8 image parents it loses only 12, so late in a chain it is a history attack.
7. **A gradual backdoor.** In steps of 0.35, its success rate reached 0.96 after 8 accepted turns
   (measured in round 1). No step converts the half of all examples that a challenge needs.
8. **Inconclusive verdicts on purpose.** `borderline-harm` got one in 8 of 16 probes, and lost its
   deposit in the others. It never earns, but such verdicts count toward pausing the network.

Optional stopping lets a worthless delta through now and then (noise: 2 of 8 on tokens), but a
deposit of four rewards makes that a loss. The best such gamble, `old-replay`, lost 79 per turn on
tokens. Moving the trailing effect sizes was probed only for acceptance: `median-lowering` halves its
effect and still earned 86 to 94 in round 2, so the attacker pays little for it.
