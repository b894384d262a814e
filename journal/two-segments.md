# Uploading while the last step runs

## Problem

After [the first work on the slot](member-slot.md), a member still downloaded the head, computed for 0.4 s, and only then used its uplink for 1.2 s.
On slower laptops at full size, following, the step and the encoding took a median of 1.1 s, and up to 3.4. The client then shrank its delta to fit the slot, from 2.9 MB to a mean of 1.6.

**Decision: a member encodes most tensors before it is ready, and uploads them at the start of its slot. The last step on the true parent trains only the trailing tensors, which follow as a second segment.**
Nothing is uploaded outside a slot, and the ledger's rules are unchanged. [The pipeline](../docs/pipeline.md#slots) has the conditions.

## Results

A real `mirelay contribute` on **one core** trained 25M parameters behind a link of 100/20 Mbit/s and 110 ms. Both clients ran at once in the network of [`benchmarks.slow_device`](slow-devices.md), with 8 scripted accounts, 0.95 bits and a slot of 4 s.
The times run from the previous submission to the device's own, with a scripted gate and replicas on loopback.

| Client | Bytes | Each of seven turns, s | Mean | The link's limit |
|---|---|---|---|---|
| 7388a4cb | 2.75 MB | 1.95, 1.89, 1.95, 2.16, 2.35, 2.27, 1.99 | 2.08 | 1.21 |
| Two segments | 2.89 MB | 1.32, 1.41, 1.29, 1.33, 1.42, 1.33, 1.38 | **1.35** | 1.27 |

`benchmarks/slot.py` timed DINOv2-large with `whitened-muon` and 0.95 bits on four cores of a busy machine. The commits alternated three times, and a cell is the median of three turns, in milliseconds.

| | 7388a4cb | Now | Roofline now |
|---|---|---|---|
| Apply, hash and rebase | 56, 52, 75 | 76, 63, 58 | 16 |
| Last step and update | 195, 210, 200 | 63, 61, 58 | 12 |
| Encode, decode and hash | 97, 96, 107 | 80, 62, 60 | 9 |
| Self-check | 44, 36, 42 | 9, 8, 8 | 2 |
| **Computation on the head** | **382, 394, 410** | **229, 199, 193** | 39 |
| The same in float32 | 374, 441, 419 | 269, 234, 210 | 43 |
| The last batch and the first segment, before the slot | Not timed | 895, 679, 706 | |

So the smaller last step gains 0.2 s by itself. The overlap hides the rest, and the head's download, behind the first segment's 0.95 s. That segment has 82% of the bytes.

## Accuracy

Offline chains of about 695 turns trained DINOv2-small's last block on pooled Tiny ImageNet tokens, with the gate, at depth 10 and without cheaters. Everything but the last two examples was at least two versions stale.
A script replaced the offline chain's turn and encoder, which otherwise still have one step on the parent and one segment. Cells are the export's accuracy and loss.

| Last step | Bits | Seed 100 | Seed 101 | Seed 1 | Seed 2 |
|---|---|---|---|---|---|
| Part of the update, with one segment | 0.95 | 60.4 (1.528) | 61.7 (1.534) | | |
| On the trailing tensors, with two | 0.95 | 61.1 (1.517) | 61.4 (1.534) | 62.3 (1.491) | 61.5 (1.511) |
| The same | 0.65 | | | 61.6 (1.517) | 60.6 (1.539) |

The split costs nothing measurable. Chat, speech and BatchNorm models were not compared. **The planned upload stays 1.2 s:** 0.65 bits would save 0.37 s a version at 25M parameters, and cost 0.8 points.

## Details

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How is the delta divided? | By tensors, with equal bits for each parameter | By steps: two quantizations of one tensor need more bytes, and the second would publish the gradient of two examples. |
| One segment or two? | Two, which the format always had. A replica refuses a third. | An upload is stored and forwarded under its hash, so one segment cannot start before it is complete. |
| Where do the last two examples go? | Into the leading tensors before the slot, and into the trailing ones on the parent. Each tensor has each example once. | Holding them back would train most tensors on fewer examples than a turn's minimum. Reading them twice reveals more of them. |
| The last step's size | That of the update, or the examples' own Polyak step if that is smaller | After a tiny loss, the update's step size is huge, and a new head can make the gradient large. |
| An overtaken member | It reverts its last step, and repeats it on the new head. The first segment is the same. | It used to run another batch and update, which the difference of its uploads revealed. |
| The cap | Both parts are clipped before the slot. Afterwards, only the second shrinks. | |
| Buffers | The first segment repeats the base's | Two sets of running statistics would reveal those of the last examples. |

The next member could also fetch a submitted delta during its gate, encrypted under a key that the acceptance releases. That would hide only the download, which is now hidden anyway.

## Why the steps took 0.9 s with a small model

The report counts every step on the final parent. In a reduced run of that scenario at 7388a4cb, with 4 devices on 4 cores, 9 of 13 members were not ready when their parent appeared, and ran 4 to 27 steps on it, for 1.4 to 7.8 s.
The other four needed 0.2 to 0.4 s. So that figure mostly measures a pipeline without ready members. The run with 16 devices on 32 cores was not repeated.

## What failed

- **Freezing the leading tensors for the last step** would shorten its backward pass, but tasks read `requires_grad` to cache converted weights. `backward(inputs=...)` fails under reentrant checkpointing. The pass stays whole, and its other gradients are discarded.
- **The first segment bypassed `Contributor.get_trained_weights` at first,** so a subclass changed only the second. A test of diverging rates found it.
- **With frozen blobs, each first segment was uploaded twice.** Its early header had the hash of the task's manifest, and the final one that of the weights' manifest. The result was correct, and the tests and the benchmark above have no frozen blobs, so only the first full-size run showed it.

## What stands in the way

- The uplink is now the handoff. Only fewer bytes, or an upload before the slot, shorten it.
- The last step matters little: it has two examples and a fifth of the parameters.
- A laptop that computes on the head for longer than its first upload delays the chain by the difference. Decoding and hashing its own child could still move beside the second upload.
- The proxies have no TCP slow start, which costs an idle connection several round trips.
- A member no longer trains while it waits for its slot, so a collection that outlasts the turn loses those steps.
