# Accuracy against segment size and depth

A version every 4 s leaves about 0.8 to 1 bit per parameter at 25M trained parameters. It may cost one accuracy point against depth 4 with 2.25 bits.

**Decision: keep the scalar codec and its format, and scale each chunk's step by its update. Use at least 0.6 bits, every byte that the interval affords, and a depth of at most 5.**
**That misses the limit:** at depth 4, 0.8 bits still cost 1.1 points at width 384, and 1.8 at width 1,024.

## Method

`benchmarks/offline_chain` with `pooled-tokens.toml`: the product's session, codec and steering, with the gate, the norm limit and pay patched out.
The top two blocks of DINOv2-small (3.6M) train on 72 skewed collections of CIFAR-100, 15,381 photos in all, and the export is scored on 5,000.
Cells are accuracy (loss) for seeds 11; 12; 13. A slash separates two runs of one seed. They differ by whether steering also calibrated limits, which changes its samples,
so **one point is noise**, and up to four where the chain is unstable. The variants were chosen on these seeds.

## Width 384

| Codec | Bits | Depth | Accuracy (loss) |
|---|---|---|---|
| Lossless | 32 | 4 | 59.9 (1.420) |
| One step for all chunks | 2.25 | 4 | 59.9 (1.434) / 59.5 (1.425); 60.3 (1.405); 59.4 (1.447) |
| | 2.25 | 2 | 59.5 (1.406) |
| | 2.25 | 6 | 58.7 (1.434) |
| | 2.25 | 8 | 57.0 (1.491); 57.9 (1.486) |
| | 0.8 | 4 | 57.4 (1.479) / 58.5 (1.465); 58.3 (1.459); 57.0 (1.508) |
| | 0.8 | 8 | 52.8 (1.658) / 55.5 (1.556) |
| | 0.4 | 4 | 57.4 (1.526) |
| The same, rescaled to be unbiased | 0.8 | 4 | 56.9 (1.495) |
| **Steps in proportion to each tensor's update** | 0.8 | 4 | 59.0 (1.441); 59.1 (1.436); 58.0 (1.464) |
| Factored | 0.8 | 4 | 57.8 (1.520) / 58.1 (1.498) |
| | 0.4 | 4 | 51.8 (1.731) / 55.4 (1.612) |
| Factored, with every tensor's update normalized | 0.8 | 4 | 58.6 (1.477); 58.3 (1.474); 56.6 (1.510) |

Depth 8 is a ninth of these chains, so longer ones may lose less. The product also limits a step to a factor of 4 from the common one.

The factored codec was only simulated, in commit 9ba70178: an exact SVD, ranks allocated by gain per bit, a quantized left factor, and a right factor that is
refitted and then quantized, both at a nominal 2.6 bits. Only that precision was tried. It lost on every seed, so no byte format was built.

## Width 1,024

The same chains with the top two blocks of DINOv2-large (25M), at 56 pixels, with seed 11 only. All rows but the first have [clipped updates](serial-arithmetic.md#clipping).

| Steps | Bits | Depth | Accuracy (loss) | Mean steered rate |
|---|---|---|---|---|
| One | 2.25 | 4 | 60.5 (1.464) | 5.0 |
| Proportional | 2.25 | 4 | 60.6 (1.455) | 4.9 |
| Proportional | 0.8 | 4 | 58.7 (1.524) | 6.1 |
| Proportional | 0.4 | 4 | 55.6 (1.628) | 7.7 |
| Proportional | 0.8 | 8 | **45.7** (2.021) | 7.0 |
| One | 0.8 | 4 | 59.1 (1.537) | 6.5 |
| Proportional | 0.95 | 3 | 60.2 (1.479) | 6.1 |
| Proportional | 0.95 | 4 | 59.0 (1.507) | 5.9 |
| Proportional | 0.95 | 5 | 59.8 (1.510) | 5.9 |

At this width, proportional steps are within noise of one step.
Few bits and a deep pipeline compound. Steering raised the rate in the worst chain, where it should have lowered it. The cause was not isolated.

## Errors of one delta

Squared errors relative to the delta, at version 21. The gain is the decoded change of the logits, projected on the true one.

| Codec, bits | Euclidean | In the metric | Of the logits | Gain |
|---|---|---|---|---|
| One step, 2.25 | 0.055 | 0.42 | 0.02 | 0.92 |
| One step, 0.8 | 0.32 | 1.72 | 0.25 | 0.58 |
| Factored, 0.8 | 0.30 | 0.56 | 0.21 | 0.60 |
| One step, 0.4 | 0.52 | 1.79 | 0.45 | 0.39 |
| Factored, 0.4 | 0.49 | 0.75 | 0.47 | 0.34 |

With one step at 0.8 bits, the head lost 81% of its update, and the first block's query and key matrices, which hardly affect the logits, 17%.
**Below one bit, most of a decoded delta's norm in the metric is quantization noise.** The gate's limits are calibrated on such deltas,
so a cheater whose delta has no noise has more room than at 2.25 bits. That was not measured.

## Wrong guesses

- **"The lower error wins."** Factors had a lower error by all three measures at 0.8 bits, and a higher loss. Perhaps truncation removes the weak directions that Muon amplifies.
- **"Shrinkage is the harm."** Restoring the delta's length gained nothing. Steering already raises the rate, from 2.5 to 3.3.

Not tried: sending most of a delta before the slot, and shaping the noise away from the metric's main directions, which needs no new format.
