# Muon for wide matrices

Newton-Schulz iterations cost about 18 times a square matrix's width in operations per parameter. At width 1,024 that
is several times the step itself, so `base` and `large` used AdamW, and the author of a wide custom model had
to know that. All runs here are single ones on seed 31: turns of 256 skewed CIFAR-10 photos, enlarged, in bfloat16.

## Options

A gradient has a few large singular values and a long flat tail. Three iterations amplify the tail at most 40
times, which is much like lowering the peak. **Clipping** does only that. One subspace iteration per step, started
from the last step's vectors, finds the 64 largest singular values and lowers them to the 64th. It costs about
400 operations per parameter at any width.

Width 1,024 with three blocks (classifier, 288 steps) or two (masked, 216 steps), batch 32:

| Test loss (rate); CPU seconds | Classifier | Masked |
|---|---|---|
| AdamW | 1.847 (0.00002), 1.802 (0.00006); 146 | 0.179 (0.0001), 0.182 (0.0003); 206 |
| Newton-Schulz in bfloat16 | 1.754 (0.00015); 784 | 0.155 (0.0004); 641 |
| The same with whitened inputs | 1.781; 725 | 0.150; 618 |
| The same without, on every second batch (batch 64) | 1.746 (0.00025); 482 | |
| Newton-Schulz on tiles of 128 rows | 1.790 (0.00015); 332 | 0.155 (0.0004); 342 |
| Clipping 16 values | 1.782 (0.0001); 202 | 0.161 (0.0003); 266 |
| **Clipping 64 values** | 1.781 (0.00007), **1.747** (0.0002); 209 | 0.165 (0.0002), **0.149** (0.0006); 239 to 287 |

The rates differ between rows, so the table shows only that clipping learns about as much per step as the full
method. The machines were shared, so times are good to about 20%.

## The whole `large` model

200M parameters after 4,608 examples, on two threads. The classifier had 64-pixel inputs.

| Test loss after a third, two thirds and all; CPU seconds | Classifier | Masked |
|---|---|---|
| AdamW at the preset's rate | 2.027, 1.983, 1.950; 623 | 0.244, 0.220, 0.206; 607 |
| Clipping | 2.002, 1.919, 1.879; 755 | 0.220, 0.184, 0.178; 888 to 1,035 |
| Clipping, batch 64 | 2.050, 1.976, 1.896; 739 | 0.230, 0.198, 0.184; 695 |
| Clipping, and the [new initialization](accuracy-gap.md#initialization) | 1.827, 1.781, 1.747; 935 | |

Clipping needs about half of AdamW's steps for AdamW's last loss, and 65 to 80% of its time. The momentum is now kept
in the precision of the products, so the state of `large` is 0.4 GB in bfloat16, where AdamW's is 1.6 GB.

So Muon is the default at every width. A matrix is clipped if both of its dimensions exceed 256. Below that, Newton-Schulz
stays: at width 192, clipping 16 or 24 values was no faster, and no better (0.1838 against 0.1836; 1.293 against 1.290).
**Widths between 192 and 1,024, and wide pretrained models, were not measured.**

## The step

`benchmarks/step.py --report recipes`, with four threads of an otherwise idle virtual machine, three rounds:

| Seconds; share of the bfloat16 product rate | Classifier | Masked |
|---|---|---|
| AdamW | 3.0 to 3.7; 72 to 79% | 1.3 to 1.4; 59 to 66% |
| **Clipping** | 4.1 to 4.6; 62 to 73% | 1.9 to 2.1; **44 to 53%** |
| Clipping, batch 64 | 8.1 to 9.4; 65 to 86% | 2.5 to 3.3; 57 to 60% |

The masked model is now further from the target of 65%, although it learns faster. Half of the optimizer's time goes to six
passes over memory, a third to thin products, and an eighth to the decompositions. Fusing the passes needs a compiled kernel.
A training process of the classifier peaks at 3.6 GB, against 4.6 with AdamW.
