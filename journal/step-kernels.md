# The step against its roofline

The step of the `large` preset reached a quarter of the processor's bfloat16 rate. The target was 65%.
**The classifier is at the target, with 61 to 68% (58 to 78% in another run). `masked-photos` misses it, with 54 to 60%
(45 to 49% while the machine was oversubscribed, and 50 to 60% on one thread).** [docs/devices.md](../docs/recipe.md#devices-and-precision)
has all six models. The machine, an EPYC of family 26, had a load of 20 to 40 on 32 cores, so `benchmarks/step.py`
alternates single steps. It counts only the operations that are executed.

| Roofline of one core | GFLOP/s |
|---|---|
| float32, MKL, torch's default | 60 |
| float32, oneDNN | 110 to 140 |
| bfloat16, oneDNN | 220 to 350 |

Autocast alone gave small models only 1.2 to 1.9 times the speed. The profile showed why: the backward pass of torch's
fused attention took 29 to 48% of the step. Milliseconds for both passes of one attention layer, at batch 32:

| Tokens, heads, head width | Fused, bfloat16 | Fused, float32 | Explicit, bfloat16 | Explicit, float32 |
|---|---|---|---|---|
| 17, 3, 64 | 15.4 | 3.0 | 2.4 | 2.9 |
| 64, 4, 32 | 45.1 | 12.0 | 7.5 | 16.2 |
| 65, 16, 64 | 213.9 | 71.5 | 31.3 | 93.2 |

## What each change gains alone

The step's duration without one change, over its duration with all (`--report changes` and `float32-changes`). Changes
that do not apply to a model measured 0.97 to 1.05, which is the noise.

| Change | `classification` | `fine-tuning` | `masked-photos` | `text` |
|---|---|---|---|---|
| bfloat16, against the fastest float32 | 1.44 | 1.48 | 1.42 | 1.65 |
| Explicit attention, in bfloat16 | 1.40 | 1.46 | 1.46 | 1.97 |
| oneDNN's linear layer, in float32 | 1.59 | 1.41 | 1.30 | 1.43 |
| The last block computes only the class token | 1.19 | 1.10 | | |
| Patch embedding as a product | 1.02 | 1.08 | 1.02 | |
| `gather` for `take_along_dim` | | | 1.08 | |
| `mallopt`: page faults per step, before and after | 6, 0 | | 1,773, 1 | 4,664, 3 |
| `mallopt`: system time that it removes | 0% | | 6% | 22% |

For `large-masked-photos`, as medians of five pairs: explicit attention 1.19; 16 early optimizer calls in place of 67,
1.08; recomputing only above a budget of 850 MB, 1.09.

The replacements are a `TorchFunctionMode`, so custom models get them too, and the reference backend, which the ideal
relay uses, gets none. `mallopt` affects a whole process, so selecting a backend does not call it.

The `large` classifier used to repeat the forward pass of 14 of its 15 blocks to save memory, which alone limits it to
75% of the roofline. It now recomputes only GELU, layer normalization and the bfloat16 copies of the weights.

## What failed

| Attempt | Result |
|---|---|
| The custom linear function in bfloat16 too | Its products were as fast or faster alone, but each whole step was 8 to 11% slower. Removed in "Leave bfloat16 linear layers to torch". |
| Layer normalization on bfloat16 inputs, to store half as much | The gradients of its scale and bias were 5% wrong at 2,080 rows. |
| Transposing the gradient before the weight's product | The product rose from 720 to 860 GFLOP/s on four threads, but with the transposition it fell to 370 to 680. |
| The weight's gradient as a 1 x 1 convolution | 230 to 350 GFLOP/s. |
| The decoder's 3 x 3 convolutions as products | 88 against 119 ms for the widest layer of `large`, 2% of its step; 11 to 51% slower for the other three. |

## What remains

A profiled step of `large-masked-photos` took 1,359 ms: linear layers 842, convolutions 98, casts and copies 104,
AdamW 87, and the rest 228. Its products have only 544 rows, and reach 75 to 90% of the large product's rate. Casts and
AdamW depend on the parameters, not on the batch, so a larger batch is the remaining lever.

In the small classifier, products take 14 of 33 ms. The rest is spread over hundreds of short passes over memory.
Fusing those needs a C++ compiler on the contributor's machine, or a compiled extension in the package.
