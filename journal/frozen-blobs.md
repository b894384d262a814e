# Frozen weights as separate blobs

## Problem

A frozen parameter cost as much as a trained one. Each process hashed it for every version, copied it into the model for every evaluation,
compared it in every check, wrote it into every snapshot, and initialized it at random for every model instance. It was float32, even if the
checkpoint had bfloat16. A contributor needed 2.7 GB for SmolLM2-135M, and 11.6 GB for a frozen table of 1B parameters that has 2 GB.

## Identity

| Option | Verdict |
|---|---|
| The manifest lists the blobs' hashes and offsets | The first plan. A hub file also has a header and the original trained blocks, so nobody could check a downloaded whole model against its weights hash. `init` would also need the files before its first hash. |
| **The manifest has one hash of the frozen values, and the genesis record has the locations** | Built. Version 0 has the same hash in memory, in a hub file and in the operator's blob, in any exact precision. |

Replicas replay and checkpoint without frozen tensors. The blobs are genesis blobs, so replication, repair and backup needed no code.
The whole-model route joins ranges of the snapshot and of the blobs while it sends them. Writing that file would take 3.8 GB for each requested version of SmolLM2-1.7B.

Tensors are matched to the hub's file by value, because transformers renames them and peft wraps them. An unmatched tensor, such as resampled
positions, goes into one further blob. Three of the seven hub files that I looked at have misaligned data (DistilGPT2, ResNet-50 and timm's
ResNet-18). Torch cannot safely compute from those, so the replicas alone serve their tensors.

Mirelay's own downloader fetches from the hub, instead of `hf_hub_download`. It can then obey `--max-download`, stop at the recorded size, send no token,
and resume on a replica. The cost: such a download does not fill the Hugging Face cache.

## Computing from 16 bits

| Option | Verdict |
|---|---|
| Convert once | 6.6 GB for SmolLM2-1.7B |
| Bind bfloat16 parameters | Code that reads `weight.dtype` or a table directly would silently compute in bfloat16. |
| Convert in a hook of each module | Autograd keeps each converted matrix below an adapter. |
| **A tensor subclass that reports float32** | Built. Views stay unconverted, so autograd saves nothing, and autocast gets the stored tensor. On an accelerator it wraps that device's copy, which has never run. |

Milliseconds for both passes through a frozen linear layer, on three busy cores, best of three. The blocks were a prototype outside the subclass.

| Matrix and input rows | Arithmetic | Stored in float32 | Converted whole | In blocks of 1M | **In blocks of 4M** |
|---|---|---|---|---|---|
| 8,192 x 2,048, 200 | float32 | 57 | 69 | 94 | 76 |
| | float32, AVX2 | 75 | 84 | 110 | 109 |
| | bfloat16 | 25 | 19, with no conversion | | |
| 49,152 x 2,048, 120 | float32 | 218 | 432 | 451 | 311 |
| | float32, AVX2 | 284 | 421 | 389 | 334 |
| | bfloat16 | 82 | 53, with no conversion | | |

Blocks lose time on the smaller matrix. They were chosen because they bound the temporary at 17 MB instead of 403.

## Writes to a frozen parameter

A 16-bit parameter refuses every write. For the others, a session compares torch's version counter and a hash. A sample of 256 values was faster, but missed
a write through `data` to part of a large tensor (F1847). `network init` hashes all values again after its training. The mapping is copy-on-write, so a write never reaches the file.

## Creating models

Built-in pretrained models are built on the meta device. A custom task's `create_model` runs unchanged, because skipping its initializers would change
any seeded tensor that it creates later. Its parameters are freed at once, so each model instance costs their size for a moment.

Importing SmolLM2-1.7B in `init` took 137 s and 14.3 GB. Assigning the loaded tensors, and keeping the checkpoint in 16 bits, gave 88 s and 10.5 GB.
The rest is the comparison with the original model in float32.

## Results

[Weights](../docs/performance.md#resources) has the peaks. SmolLM2-1.7B ran with one replica, one validator, and a new `mirelay contribute --once` for each turn,
on Schema-Guided Dialogue. Its learning rate was fixed at 0.4. The validator read its secret examples' frozen layers from the cache of `init`, and
the contributors had no such cache. Times are from assignment to submission. The cores were shared, so they are upper bounds.

| Turns | Change | Arithmetic | Seconds | Contributor | Rewards |
|---|---|---|---|---|---|
| 1 | | bfloat16 | 40 | 6.90 GB | 100 |
| 2 | One conversion buffer, and no heap for tensors above 2 MB | bfloat16 | 56 | 6.07 GB | 15 |
| 3 | | float32, AVX2 | 130 | 5.91 GB | 16 |
| 4 to 7 | `malloc_trim` before encoding and before each practice step | bfloat16 | 57, 60, 76, 48 | 5.95, 5.73, 5.94, 5.75 GB | 15, 8, 9, 14 |
| 8 to 10 | | bfloat16 | 34, 42, 30 | 5.76, 5.72, 5.76 GB | 18, 15, 12 |

I had counted the float32 copies of the trained block, at 0.27 GB each, and expected 5.7 GB. The excess was glibc's heap: in the float32 practice step,
small live tensors separated the freed blocks, and it grew by 0.1 GB in each layer. The two changes of turn 2 were not measured apart, and their cost in time
is within the load's noise. The trim alone took DINOv2-Small from 2.59 GB to 2.30.

The validator had 10.15 GB at version 1 before those changes. Afterwards it had 6.7 GB at version 2, and 10.16 GB from version 6 to 10, over two steering jobs.
It keeps more gradients later, at 0.54 GB each. Longer conversations, rebases and a longer chain were not measured.

The first contributor had an empty Hugging Face cache. The hub did not answer within 15 s, so she got the 3.4 GB from the replica, whose memory stayed at 0.11 GB.
DINOv2-Small's file did arrive from the hub, resumed after its first megabyte.

Whisper's 30 turns, and 23 of SmolLM2-135M with 7 blocks, are from three-replica networks. The networks with 12 blocks (1.82 GB) and with DINOv2-Small had a shortened `init`.

## What went wrong

- F1150: a validator or contributor of a model from the hub crashed at its start, because `huggingface_hub` does not load its `constants`.
  The tests had imported that module to redirect the cache. One now runs a new process.
