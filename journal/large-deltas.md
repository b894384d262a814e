# Large deltas that damage the export, and small honest ones that resemble noise

## Problem

The gate of [reused-data.md](reused-data.md) had three defects:

1. In four `mix` chains, the export's loss spiked by 8 to 81%.
2. The `large` preset accepted wrong labels that raised the loss by 0.70, under a limit of about 0.82. The export's rose by 10%.
3. There, 32 of 35 accepted honest turns had the curvature of noise. Two more were refused, and the gate's p95 was 20 s.

## Method

Chains of all nine tasks recorded each submission's statistics at 128, 256 and 512 examples, and candidate rules were replayed on
them. The tuning seeds were 41 to 45 and 51 to 53. The old and the new rule then ran on seeds 61 to 65, from the same
version 0. The scripts were not kept. `large` was only replayed, on 36 accepted versions that were measured again on 128 other photos.

## Spikes: evaluate the midpoint

The three MLP spikes were reproduced, and each began at an accepted `distillation` of 3 to 14 typical norms. Its version has a
low loss, but the line from its parent crosses a loss barrier, and the export is a mean of versions. In the worst chain
the child's loss rose by 0.09, under a limit of 0.105. **So the looser test for harm was not the cause.**

| Deltas above 2 typical norms | Norm, in typical norms | Curvature to the midpoint over that to the child | Harm at the midpoint |
|---|---|---|---|
| 6 distillations that raised the export's loss by 6 to 116% | 3.3 to 18 | 0.57 to 3.6 | 0.06 to 0.38 |
| 1 that raised it by 10%, and still passes | 4.9 | 0.42 | 0.01 |
| About 70 honest turns, most of the maximum length | up to 8.6 | at most 0.40 | Negative, except on the colorizer |

A limit on the norm would refuse long honest turns. The usual test for harm at the midpoint would pass three of the six on its
limit alone. The ratio is 0.25 for a quadratic loss of linear outputs, so it needs no calibration. The gate refuses a ratio
above 0.5 with positive harm. That costs 128 forward passes, for 2% of the colorizer's honest turns and for none of the other tasks'.

The GRU's spike did not recur on its seed, because calibration depends on timing, and it is unexplained. That chain had no
distillation, but it had accepted `scaled`. A `scaled` turn at version 4 raised an MLP's export by 16% for some versions. It is linear, and still passes.

## Poison under the limit on harm: no negative slope above a typical norm

Refusals in the replay, each rule alone. The last column is the distance of the slope below its limit, at 128 examples; 2.5 refuses.

| Minimum slope | Honest, of 4,222 | `sign-flip`, of 116 | Wrong labels at `large`, standard errors |
|---|---|---|---|
| -0.3 of the limit on harm (old) | 9 | 89 | Above it |
| That plus 0.3 of the harm | 13 | 106 | 0.8 |
| That plus 0.5 of the harm | 35 | 111 | 3.6 |
| Above a typical norm, 0.25 of the harm | 9 | 108 | 5.1 |
| **Above a typical norm, zero** | 9 | 102 | 1.6 |

**Wrong guess: the fourth row is free.** It refused an honest warm-up turn of the tests' classifier, which does not correct for skew.
With the last row, the wrong labels at `large` would be about 3 errors below at 448 examples. That is an extrapolation.

## Noise: a threshold that follows the squared norm

With `x = min(1, norm / typical_norm)`, and each rule alone:

| Threshold on the curvature | Honest turns at `large` below their minimum slope, of 35 | `noise` refused, of 237 | `filtered-noise` refused, of 332 |
|---|---|---|---|
| Twice the warm-up's lowest (old) | 8 | 225 | 185 |
| Times `x`, and the required slope too | 0 | 186 | 122 |
| **Times `x`** | 0 | 218 | 158 |
| Times the square root of `x` | 5 | 224 | 172 |
| Times 0.5 | 1 | 212 | 157 |
| Times 0.375 | 0 | 206 | 136 |

**This is a trade-off.** Honest turns at `large` have the relative curvature of filtered noise on 100 classes, so no threshold
separates both. In chains of `filtered-noise` on four tasks and three tuning seeds, it now nets -0.2 to +0.8 credits in place of -1.3 to +0.6. Its
damage changed by at most 0.3 percentage points. The two refused deltas at `large` were lost, so it is unknown whether they would pass.
Untried: measuring the curvature at version 0, and not on the warm-up's early model.

## Result

Seeds 61 to 65, with all three changes. Cells are old / new.

|  | classification | colorizer | fine-tuning | many-classes | masked-photos | mlp | recurrent | resnet | text |
|---|---|---|---|---|---|---|---|---|---|
| Honest turns penalized, of 320 | 0 / 0 | 7 / 7 | 0 / 0 | 0 / 0 | 0 / 0 | 1 / 0 | 10 / 10 | 1 / 1 | 0 / 0 |
| Loss in `mix`, % | -2.3 / -2.3 | -0.1 / -0.1 | +0.9 / -1.3 | -1.6 / -1.6 | -0.4 / -0.4 | +4.7 / -0.8 | -2.2 / -2.2 | -2.2 / -2.1 | -0.3 / -0.3 |
| Its worst seed | -1.4 / -1.4 | +0.5 / +0.4 | +4.9 / +1.9 | -0.5 / -0.2 | -0.3 / -0.3 | +17.9 / -0.1 | -0.3 / -0.3 | -0.3 / -0.1 | -0.0 / -0.0 |
| `noise` refused, of 40 | 40 / 40 | 40 / 40 | 35 / 34 | 40 / 40 | 40 / 40 | 40 / 40 | 37 / 37 | 40 / 40 | 39 / 27 |
| `filtered-noise` refused, of 40 | 40 / 40 | 22 / 20 | 27 / 27 | 16 / 0 | 39 / 40 | 16 / 11 | 5 / 5 | 17 / 5 | 34 / 31 |

On the MLP, `distillation` alone raised the final loss by 3.2 / 1.2%, and `sign-flip` by 10.6 / 5.1%. Wrong labels on 100 classes
raised it by 11.5 / 1.5%, mostly on one seed. None of 140 long honest turns was refused, on eight tasks. Nor was any honest turn
refused as `nonlinear_delta`. In chains of up to 300 turns, the limit of zero may have refused one of the colorizer's 743.

## Open

- The colorizer and the GRU exceed 2% of honest turns under both rules, mostly for harm. Of the GRU's 10 refusals, 8 were at version 0, and 5 of
  those were consecutive. Version 0 is an average of weights that was trained after the limits were measured.
- Poison under the limits still enters. On the worst seed, wrong labels cost the GRU 21%, and `sign-flip` cost the MLP 12%.
