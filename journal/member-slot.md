# The member's slot

## Problem

Between a new head's delta and its own upload, a member of 0.5.0 computed for [2.4 s at full size](full-size-at-0.5.0.md), on four throttled and shared cores. The limit is about 0.15 s.

**Decision: only what depends on the head runs in the slot. On three cores, that takes 0.41 s instead of 1.01, or four times the roofline.**
[Two segments](two-segments.md) later replaced the split of the last batch, and moved the rest beside the upload.

    python benchmarks/slot.py facebook/dinov2-large PHOTOS CACHE_DIRECTORY

It runs the real `Trainer` on 128 Tiny ImageNet photos at 112 pixels, with 25M trained parameters and 0.65 bits. No network or event loop runs.
The machine is a virtual EPYC with bfloat16, whose other 29 cores were busy and shared its cache and memory. A cell is the median of three turns, in milliseconds, and the commits alternated three times.

| `whitened-muon`, the default | 0.5.0 | Now | Roofline |
|---|---|---|---|
| Apply and hash the head | 44, 42, 56 | 40, 36, 44 | 10 |
| Rebase | 19, 16, 19 | 16, 16, 16 | 8 |
| Last step and update | 551, 584, 583 | 241, 199, 227 | 61 |
| Encode, decode and hash | 326, 360, 362 | 85, 77, 95 | 13 |
| Self-check | Beside the upload | 47, 43, 54 | 12 |
| Exclusions | 10, 8, 10 | 3, 2, 2 | 0 |
| **Slot** | **973, 1,008, 1,035** | **441, 373, 414** | **104** |
| The slot with `natural` | 767, 627, 676 | 368, 387, 401 | 100 |
| With a delta 20% above the cap, one run | 1,140 | 480 | |
| In float32, one run | 1,151 | 452 | 128 |
| With 200M trained and `natural`, one run of two turns | 3,574 | 3,309 | 781 |
| The same with `whitened-muon` | | 3,815 | 846 |

The rooflines count passes over the parameters, matrix products and hashes, at rates that the same process measures. They ignore the entropy coder.
The first rows include [the change from 128 clipped singular values to 16](fixed-rate.md), which `natural` does not have.
**The benchmark does not reproduce the 2.4 s**, which also had slower laptops, a throttle and waits. No run on separate machines has the new code.

## What each change gained

These are single profiles or microbenchmarks on the same cores, which vary by about 20%.

| Change | Before, ms | After, ms |
|---|---|---|
| `check_frozen_parameters` hashed 1.1 GB. It now follows the first step. | 215 | 0 |
| A delta above the cap gets new chunk scales, and no second encoding. The figures are of the whole self-check. | 239, and a wasted upload | 90 |
| The last batch has about 50 ms of examples: 2 or 3 instead of 8. Both passes: | 150 | 75 to 90 |
| Muon's clipping forms no whitened matrix. Both sides clip 16 values. | 230, or 260 in float32 | 150 |
| The metric's bases are orthonormalized when it is decoded, and not in a turn's first update. | 36 | 0 |
| The norm subtracts one tensor at a time. A whole delta often needed new pages. | 50 to 145 | 40 to 60 |
| The codec works in cached blocks, and starts its largest chunks first: encode and decode; decode alone | 90; 27 | 74; 22 |
| `gc.freeze` after the model's imports. A full collection fell into one of six slots. | 350 | 0 |
| The check of exclusions compares stamps, with 50,000 excluded files that the task cannot read; that it can | 2,600; 2,500 | 11; 215 |
| At 200M, directions reuse their gradients' pages. The update: | 325 to 360 | 180 to 320 |

A member now reports that it is ready only after the first part of its last batch, which an immediate slot had to wait for. That was not timed.

### The last batch

Fewer examples on the true parent could cost accuracy. Offline chains of 693 turns trained DINOv2-small's last block on pooled Tiny ImageNet tokens, with `natural` at rate 1, 0.65 bits and no gate.
Every other example was three versions stale. Cells are the export's accuracy and loss. The differences are within those between seeds. Muon was not run.

| Examples on the parent | Seed 100 | Seed 101 |
|---|---|---|
| A whole batch, up to 32 | 60.1 (1.599) | 59.4 (1.620) |
| A quarter, as in 0.5.0 | 59.5 (1.597) | 59.3 (1.612) |
| 2 | 59.6 (1.608) | 59.2 (1.617) |

A model whose BatchNorm layers train keeps a quarter, because that part alone updates the version's running statistics.
AdamW, plain Muon and private turns still run a whole batch in the slot. Splitting it would change what they learn, and was not measured.

### Muon without a whitened matrix

Clipping subtracts a matrix of rank 16 from the whitened gradient. So the direction is the natural one plus that term, whitened once more, and both come from one product.
The subspace needs three thin products with the gradient. The norms before and after follow from the slope and the 16 values.
The result differs by 1e-5 from the earlier one in float32, and by 0.3% from that in bfloat16.

### The checks that moved

- **The self-check precedes the upload,** which costs the slot 45 ms. The clip needs the quantized delta's norm, since quantization adds much to it. In exchange, no upload is repeated, and a failed result is never sent.
- **A damaged parent** is still found before the submission. Its hash and the fsyncs run beside the upload.
- **A custom task** can write to a frozen parameter in any step, so its check runs again beside the upload.
- **Exclusions** are checked in full when the session starts, for all examples that it may read. The check records the stamps of each directory, of the turn's photos, and of each file that can grow.
  In the slot, equal stamps and an equal selection prove the same result. Any difference, or any link in DATA, causes the full check, which is as slow as before (F2191).

Comparing only the decision files and the turn's own files would have deleted about 600 lines. It would miss a copy that is put into an excluded directory during the turn, which today stops the upload. So it was rejected.

## What failed

- **Fusing the metric's two products gained nothing for `natural`:** 72 ms before, and 71 after. The passes over memory were expected to dominate, but the float32 products take 46 ms at 280 GFLOP/s. The fused form stays, because Muon's term joins it.
- **Preconditioning before the slot** uses the linearity of `natural`. The last batch's gradient is a product of its layers' inputs and output gradients, which can be preconditioned separately.
  A microbenchmark of the weight gradient with the update gave the times below. The gain is 2 to 3% of a handoff, needs hooks in each linear layer and another copy of the parameters, and does not apply to the default optimizer. It was not built.

  | Examples of 65 tokens | 2 | 3 | 8 |
  |---|---|---|---|
  | Dense, as now | 82 | 117 | 123 |
  | In factors, keeping the earlier gradient for the slope | 52 | 77 | 131 |
  | In factors, without that copy | 65 | 99 | 163 |

- **Blocks of 2^15 floats made the encoder slower,** 140 ms against 90, probably because threads wait for the interpreter lock after each NumPy call. From 2^17 to 2^19, they tie.
- **Without `trim_heap`, the slot at 200M took 2.6 s instead of 3.3,** but the benchmark's peak rose from 6.5 to 8.1 GB. The trims stay, and run only above 256 MiB of parameters.

## What stands in the way

| Part of the 0.41 s | ms | Obstacle |
|---|---|---|
| The update | 120 to 150 | Its products need float32, because their terms cancel. Choosing Muon's subspace before the slot would save two thin products, but changes the result. |
| Forward and backward | 75 to 90 | With 130 tokens, a product is bound by reading and reordering its weights: 17 ms for a pass, against 40 with 520 tokens. |
| Quantizing | 50 | NumPy makes about 25 passes over the selected values, and `nonzero` alone takes 14 to 20 CPU ms. One native pass should need about 15 ms, but plain pip would then need wheels or a compiler. |
| Decoding and hashing the own child | 30, and twice with a clip | Both could run beside the upload, if a result could exist without its hash, and the norm came from the codes. |
| The norm | 45 | Two float32 products of rank 64 |
| Applying the head | 40 | The synchronizer copies the parent before it decodes. `create_child` would save that pass. |

At 200M, little was gained. Trims and the page faults after them take about 0.7 s, and `spill_weights`, which the benchmark omits, still writes 800 MB for each version.
Keeping the session as a difference from its base would remove both the spill and the copy. The upload of 15 MB takes 6 s there at 20 Mbit/s, so it comes first.
