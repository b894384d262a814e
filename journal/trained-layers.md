# What turns train by default

## Problem

The default was the top quarter of the blocks, up to 25M parameters, whatever the turn's time or the link. It rested on one chain, with 5 pooled
tokens, in which LoRA was 11 points behind. Chat and speech had never been compared.

## Method

`benchmarks/trained_layers.py`: 24 honest, skewed collections at depth 4, the product's steering and codec, no gate, 256 secret examples, seed 0, and tuning data only.
The optimizer is `natural` with that day's settings, because `whitened-muon` became the default only after these runs. Each cell is one chain.
Speeds are examples per CPU second on a hyperthread of a saturated Xeon, in bfloat16, with the frozen layers cached. They varied by half between runs.

| DINOv2-Small, CIFAR-100, 112 pixels | Parameters | Upload, MB | Speed | Accuracy, from 53.4 | Loss, from 1.83 |
|---|---|---|---|---|---|
| 1 block | 1.9M | 0.5 | 40 | 59.2 | 1.573 |
| 3 blocks | 5.4M | 1.5 | 19 | 62.8 | 1.444 |
| 6 blocks | 10.7M | 3.0 | 9 | 66.6 | 1.265 |
| Everything | 21.6M | 6.1 | 2 | 67.2 | 1.188 |
| LoRA of rank 8 on everything | 0.7M | 0.2 | 2 | 71.0 | 0.994 |

| SmolLM2-135M-Instruct, MultiWOZ | Parameters | Upload, MB | Speed | Loss, from 3.71 |
|---|---|---|---|---|
| 1 block | 3.5M | 1.0 | 31 | 3.18 |
| 3 blocks | 10.6M | 3.0 | 19 | 3.20 |
| 7 blocks | 24.8M | 7.0 | 10 | 2.45 |
| 15 blocks | 53.1M | 14.9 | 7 | 2.17 |
| Everything | 134.5M | 37.9 | 2 | 2.19 |
| LoRA of rank 8 on everything | 2.4M | 0.7 | 4 | 3.13 |

These chat chains start from the untrained checkpoint, and **overstate the differences**: 3 blocks reached 2.11 from a [trained version 0](version-0.md).
The three losses above 3.1 probably show too high a rate.

| Whisper-Tiny with a window of 2 s, noisy digits | Parameters | Speed | Loss with `natural`, from 2.46 | With AdamW at 0.0001 |
|---|---|---|---|---|
| 1 decoder block | 2.4M | 96 | 1.29 | 0.0155 |
| 2 | 4.7M | 44 | 0.20 | 0.0141 |
| 4 | 9.5M | 31 | 5.2 | 0.0139 |
| Everything | 37.2M | 6 | 0.0137 | |
| LoRA of rank 8 on everything | 0.5M | 8 | 13.5 | 0.0057 |

The rate search returned 3.6 to 6.9 here, and most `natural` chains diverged. It now at most doubles its start. With AdamW, the number of decoder blocks hardly matters, and adapters, which also reach the shortened encoder, are best.

## Decision

Train as many top blocks as fit a laptop's time, its memory and its uplink. On photos, each doubling up to 6 blocks gained 2 to 4 points, and the last one 0.6.

- **Counted, not timed.** A forward pass on four examples gives the operations and saved activations from each block upward. A timing would make the
  model depend on the operator's machine and its load. The count omits the fused attention kernel.
- 100 GFLOP/s and 20 bytes per trained parameter are estimates. The memory limit of 1.25 GB aims at a contributor of 2.5 GB.
- With the defaults, that selects 4 of DINOv2-Small's 12 blocks at 224 pixels, 6 or 7 of SmolLM2-135M's 30 for short exchanges, and Whisper-Tiny's whole decoder.
  SmolLM2-1.7B gets the minimum of one block, whose 67M parameters upload as 18.9 MB.
- Adapters are selected only if one block's upload would exceed a whole interval, which is above 133M parameters by default. Their quality on only the top blocks is unmeasured.

## Wrong guesses

- **"LoRA is far behind."** On photos it was the best option by 3.8 points, with a thirtieth of the upload. It is not the default, because it cannot use the cache of
  frozen layers, so a turn and each check cost at least four times those of 6 blocks, and because it failed on chat. An operator with long turns or accelerators should try it.
  Adapters on the top half of the blocks are the obvious next experiment.
- **"A quarter of the blocks is enough."** Half of them gained 3.8 points.
- The first batch of runs was void: the optimizer ran during the backward pass, and lost gradients (F1210).
