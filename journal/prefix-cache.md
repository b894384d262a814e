# Computing the frozen layers once

## Problem

The [first cache](chat-and-speech.md) did not cover photos, lived in the heap, and was filled only by use. Whisper-Tiny needs 1.1 MB per
example, and DINOv2-Small 197 kB. A cached step of SmolLM2 was only 1.5 to 2.3 times as fast as a plain loop, and the target was 3.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| The key | The example's id: a trigger or an augmentation changes the input under the same id. | A hash of the input, the frozen weights, the precision and all buffers. A delta can change BatchNorm's statistics in a frozen block. |
| Where the frozen part ends | Code for each architecture, or a count that `init` records | A traced pass finds the last frozen block, and tests that skipping up to it changes no later output. |
| The store | The heap, or a named file, which a crash leaves behind | SQLite's temporary database, which has no name. The same code serves a named file for offline runs (`shared_path`, off because it outlives the process). |
| Precision | Rounding only stored entries, so that a result depends on a hit | Under autocast, new outputs are rounded to bfloat16 too. That halves the size. |
| When a contributor fills it | At once, which keeps torch loaded for days. Before she announces readiness, which stalls a short queue. | From her entry into the draw of 256 tickets, one batch at a time, until her turn. It can cost a second download of the trained weights. |

A validator's three threads share one cache, which its first secret gradient fills.

**Views.** The plan was one augmented view of each photo. The photo itself is better, and shares its entry with evaluations. After one pass of AdamW over
1,024 CIFAR-100 photos at 112 pixels, the accuracy for two seeds was 29.0% and 32.0% without augmentation, and 24.4% and 28.2% with it. The effect on membership inference was not measured.

Repeated evaluations gave equal losses for SmolLM2-135M, DistilGPT2, Whisper-Base, DINOv2-Small, ViT-Base, ResNet-50 and timm's ResNet-18, all of which were cached.
For the first six, an export's pipeline in transformers gave the task's own output.

## Rooflines

**Photos.** A trained block costs three forward passes. With `k` of 12 blocks trained, the cache can gain `(12 + 2k) / 3k`: 4.7, 2.7 and 2.0 for one, two and three blocks.
Matrix products are 60% of a cached step, so a factor of 3 with three blocks would need nearly all other operations to be free. **That target is missed.**

**Chat.** A plain loop needs 212M multiplications per token of SmolLM2, padding included. The 7 trained blocks need 74M per token, and the frozen output layer
57M per target. For 8 conversations of 45 tokens, that is 90G against 30G. The 30G take 60 ms at the measured peak of 1.0 TFLOP/s, but a step takes 470 ms.
With so few tokens, it is bound by memory: the products read 53M weights twice (213 ms), conversions take 117 ms, and AdamW 39 ms.

**Speech.** Projecting 1,500 frames to keys and values takes 442M multiplications per block. Applying both projections on the tokens' side takes 7M per token, which is less up to 64 tokens.

## What each change gained

All times are from one thread of a busy Xeon with AMX, and vary by a quarter between runs.

| Change | Gain |
|---|---|
| The cache, for evaluations of DINOv2-Small | 4.6 to 18.5 photos per second in float32, and 11.6 to 54 in bfloat16 |
| Chat in one row without padding, with the common start once, and the cross-entropy in blocks | 9.0 and 10.5 to 14.1 and 15.6 examples per second. In the profile, attention fell from 215 ms to about 45, and the loss from 43 to about 20. |
| [Rounded token counts](bugs/F1170-shapes-grow-memory.md) | Memory, and 49 ms of kernel generation for each new count |
| Whisper's projections on the tokens' side, and its output layer converted once | 307 to 119 ms per step, of which the conversion was 27 |
| Spectrograms without the padding's frames | Uncached steps rose from 0.94-1.18 to 1.03-1.15 of the plain loop's speed, which is within the noise. |
| MKL instead of oneDNN's layout in float32 on this processor | 0.90-1.03 s to 0.78-0.81 s for three blocks. Whole steps gained nothing until [F1171](bugs/F1171-cache-misleads-backend-selection.md) was fixed, and then rose from 0.7 of the plain loop's speed to 1.0. |
| Failed: frozen layers in chunks of 4 or 8 photos | None at 224 pixels, and up to twice as slow at 112 |
| Failed: converting the input of queries, keys and values once | 3.50, 3.31 and 3.64 s against 3.48, 3.46 and 3.45 s |
| Not built: the last block only on targets | About 3% of chat's operations |

## Results

`benchmarks/frozen_prefix.py` gave these examples per second in three rounds. The loops alternate after each step, and all use AdamW, so a
preconditioned optimizer adds its own time. The plain loop's inputs are prepared in advance, and Mirelay's are not.

| Model and trained part | Precision | Plain loop | Uncached | Cached |
|---|---|---|---|---|
| SmolLM2-135M, 7 blocks | bfloat16 | 5.1, 4.8, 5.9 | 9.4, 9.3, 9.8 | 16.1, 16.1, 16.9 |
| | float32 | 3.6, 3.6, 4.3 | 4.7, 4.0, 5.1 | 8.5, 7.7, 8.7 |
| SmolLM2-135M, LoRA everywhere, so nothing to cache | bfloat16 | 2.5, 2.8, 2.7 | 5.0, 5.1, 4.7 | 5.6, 5.5, 4.5 |
| Whisper-Tiny, 2 blocks, transcripts of 1 or 2 words | bfloat16 | 3.6, 3.6, 3.4 | 3.7, 3.9, 3.9 | 58.6, 68.2, 48.3 |
| | float32 | 1.6, 1.6, 1.8 | 1.6, 1.9, 1.9 | 27.4, 32.5, 30.0 |
| DINOv2-Small, 3 blocks | bfloat16 | 10.6, 10.7, 8.7 | 9.9, 10.4, 8.6 | 20.3, 19.6, 16.6 |
| | float32 | 5.1, 4.6, 4.8 | 4.8, 4.7, 4.7 | 8.3, 8.8, 9.3 |
| | float32, with oneDNN | 2.5, 5.3, 5.0 | 1.8, 3.6, 3.9 | 3.4, 6.7, 6.7 |
| DINOv2-Small, 2 blocks | bfloat16 | 12.6, 11.7, 6.5 | 13.1, 10.2, 7.8 | 29.2, 26.6, 17.4 |
| DINOv2-Small, 1 block | bfloat16 | 13.0, 14.3, 15.2 | 12.2, 13.2, 12.4 | 51.0, 54.9, 52.4 |

The float32 rows of chat and speech precede the last two fixes.
