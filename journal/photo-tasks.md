# The photo tasks

## Problem

Both built-in tasks were synthetic. A real contributor has a few thousand unlabelled photos in mixed
formats, among videos, sidecars and damaged files. They must last several turns, and those turns must
pass a gate whose secret photos come from somebody else's camera.

## Data for the experiments

No large set of independent color photographs was available. `masked-photos` ran on overlapping crops
of 37 wallpaper photographs: 13 for the operator, 6 for each of three contributors and 6 for the test
set. A collection of six scenes is far narrower than a real one, and its crops are far more redundant.
`photo-classes` ran on Fashion-MNIST.
Everything below is seed 0, with the `mini` preset.

## The masked recipe

Cells are accepted / inconclusive / rejected. Some chains were stopped early.

| Change | Steps | Learning rate | Turns | Test loss, version 0 to head |
|---|---|---|---|---|
| Raw pixels, attention decoder, mirroring, shuffled colors | 48 | 0.0005 | 18 / 1 / 2 | 0.1357 to 0.1323 |
| Standardize by the visible patches, add shifts | 48 | 0.0005 | 17 / 4 / 0 | 0.1231 to 0.1176 |
| The same | 48 | 0.0002 | 7 / 2 / 1 | 0.1243, stopped |
| Add vertical flips, transposition and inversion | 48 | 0.0005 | 7 / 5 / 1 | 0.1225, stopped |
| The same | 96 | 0.001 | 14 / 0 / 1 | 0.1206 to 0.1186 |
| Without those symmetries | 96 | 0.001 | 1 / 0 / 0 | 0.1208, stopped |
| **Add two convolutions to the decoder** | 96 | 0.001 | 14 / 0 / 1 | 0.0992 to 0.0927 |

With raw pixels, the self-check halved 10 of 21 turns. Standardizing each photo ended that.

The remaining failures were all at the anchor. The first guess was a bias toward each collection's
dominant directions, but more symmetries did not help. Every variant stopped near a loss of 0.12, which
pointed to the model: one attention layer whose values do not depend on the queried position can do
little more than average the neighbors. At that plateau a turn teaches mostly its collection's
peculiarities, and the gate is right to doubt it. Two 3x3 convolutions over the patch grid add 8% to the
parameters, lower the loss of version 0 by 18%, and double the warm-up's effect size from 0.34 to 0.76.

The final recipe still had one rejection, with an effect of -0.04 at the anchor.

## Honest forfeits

A turn of `mini` takes 20 s, so long chains use a new preset, `micro`. In the tuning chains below, a
turn joined if its effect on a fixed sample exceeded 0.02. Figures exclude the first 8 turns. The null
effect is the root mean square effect of a random direction at the anchor. With so few turns, one turn
more or less below 0.02 means nothing.

| Guess | Change | Turns | Effect at the anchor: mean, deviation, minimum | Null effect |
|---|---|---|---|---|
| | None, first split of the photographs | 31 | 0.16, 0.08, -0.03 | |
| Overshoot | A quarter of the learning rate | 17 | 0.14, 0.05, 0.03 | |
| | None, second split | 32 | 0.15, 0.06, -0.06 | |
| Training and validation differ | Validate with the training augmentation | 20 | 0.14, 0.07, -0.09 | 0.10 |
| A collection's dominant directions | The same, and inversion | 20 | 0.15, 0.06, 0.07 | 0.10 |
| | The same, and all 8 symmetries of the square | 19 | 0.16, 0.06, 0.06 | 0.06 |
| The absolute error is not smooth | Charbonnier loss | 21 | 0.13, 0.05, -0.03 | 0.06 |
| | Root mean square error | 21 | 0.12, 0.06, 0.03 | 0.06 |
| Control | Everyone draws from all 37 photographs | 38 | 0.16, 0.06, 0.05 | 0.11 |
| | `photo-classes` | 92 | 0.04, 0.03, -0.03 | |

No change moved the mean more than three deviations from zero, so none was adopted. The negative effects
are not sampling error, which is about 0.02: a larger secret set would reject more of them. The cause
is that the true effect of an honest turn varies by 0.06, three times the null effect of the synthetic
tasks, around a mean that falls as the model converges. Even the control has that spread. Different
collections probably add to it: where their gradients cancel, some must oppose the secret set's. Every
such masked turn still had an effect above 0.15 at its parent, which is all that the self-check sees.

| Option | Result |
|---|---|
| Test the anchor in the self-check | Not built. A contributor would need 17 versions, and 2,048 public photos have a standard error of 0.02. |
| Rely on the pause | It needs 16 inconclusive turns of 32. The worst chain had 10, with six turns that the anchor would have rejected. |
| Tolerate a negative effect on every task | On the tiny synthetic tasks, 33 of 174 rejections of data-free strategies came from the anchor, at effects from -0.08 to 0.01. Honest photo turns cover the same range. |
| Calibrate a tolerance from the null effect | Not built. The warm-up has one distribution, and is far from the plateau. |
| **The task declares shifted data, and the anchor cannot reject** | Adopted, and then made the default, since a custom task that omitted the declaration would have fined honest contributors. The synthetic tasks declare matched data and keep their rule. |

On fresh seeds, the old rule would have fined 8 of 300 `micro` turns of `masked-photos`, at effects from
-0.05 to -0.09, and none of the other 290. A separate trial of 15 turns on the first data set had 2 such
turns among 5 inconclusive ones. The change accepts nothing more at the anchor. It lowers the
cost of a failed disguise from the deposit to a fee.

A second risk appeared on the way. With three contributors, history explained up to 32% of an honest
delta, and 54% at the lower learning rate, against 7% in the control and a limit of 50%. The self-check
cannot see that either, so with shifted data the limit is at least 75%. Plain replay and averaging were
still rejected every time. Spot checks passed 24 of 24 honest standbys, half of them with the holder's
collection.

### What remains open

[photo-gate.md](photo-gate.md) has the causes, and the fixes that were tried.

- Distillation and filtered averaging are really downhill at the anchor of `masked-photos`, and are paid.
- So is training on the public set. The probable reason is that new masks prevent memorizing it. With
  256 public photos in place of 2,048, 8 of 10 such turns were still accepted.
- `noise` fails a norm limit, not the slope. A tenth of that noise was accepted 8 times and fined 12
  times of 24, because the null effect is so large. It still loses money.

## Memory of the large preset

Peak resident memory and CPU time of `masked-photos` on one thread, without the client:

| Change | GB | Seconds per step |
|---|---|---|
| None, with the parent on disk | 4.99 | 8.3 |
| Run the optimizer during the backward pass | 4.62 | 7.4 |
| Also recompute the activations of all 15 blocks | 3.18 | 10.1 |

The preset recomputes 10 blocks, or 14 for `photo-classes`, which has four times the tokens. Both changes
give bit-identical weights, which a smaller batch or a smaller optimizer state would not.

A real contributor then still peaked at 6.11 GB, in the self-check. The optimizer state of this model is
many tensors of at most 16 MB, and glibc kept 1.9 GB of it in the heap. Trimming the heap before the
self-check lowered that phase to 4.66 GB, and the peak to 5.35 GB.

## The classification recipe

| Change | Learning rate | Turns of 48 steps | Test loss, version 0 to the mean of 8 versions |
|---|---|---|---|
| No augmentation | 0.0005 | 17 / 4 / 0 | 0.764 to 0.633 |
| **No augmentation** | 0.0002 | 18 / 3 / 0 | 0.740 to 0.593 |
| Shifts and mirroring | 0.0002 | 17 / 4 / 0 | 0.864 to 0.689 |

Augmentation was expected to reduce overfitting to a turn's few photos. It did harm, so it is off.
Fashion-MNIST is centered and aligned, and ordinary photos may well behave differently. The loss that
corrects for a skewed shard is the one from [synthetic-task.md](synthetic-task.md).

## One example per photo

Tiles would multiply a collection, but tiles of one photo are correlated, and the gate's standard
errors assume independent examples. A turn instead reads each of its photos six times with new masks,
so 96 steps of 32 need 512 photos.

## Identity

Used examples were a count per dataset fingerprint. One new photo made all of them unused, and copies
counted twice. The contributor now stores a 64-bit id per used example. The id hashes the thumbnail's
pixels, not the file, so it survives a rename and a star rating, and a pack has the same ids as its
directory. That also lets `network init` refuse secret photos in the public set. The cost is that an
index rebuilt with another JPEG library may give new ids. A perceptual hash would match re-encoded
copies too, but it would merge the frames of a burst.

Ids are an optional ability, because a synthetic dataset may have 2^40 examples. Without it, ids derive
from the fingerprint, which keeps the old behavior.

## The index

| Decision | Reason |
|---|---|
| JPEG thumbnails at quality 95 | 155 MiB for 50,477 photos at 64 pixels, against 592 MiB of raw pixels |
| Raw pixels in packs | No image decoder runs on downloaded bytes, and all validators see equal inputs |
| SQLite, committed every 128 files | It gives resumption and concurrent use. A read transaction keeps a running turn's photos while another process removes them. |
| Threads, not processes | Pillow releases the interpreter lock. Four cores give 2.7 times one core's rate on 12-megapixel files, but only 1.3 times on tiny ones. A crash inside a decoder ends the process. |
| Size, modification time and change time detect edits | Tag editors can preserve the first two |
| Links to directories are not followed | Detecting loops is easy, but a link to `..` would add the whole home directory |
| Images over 25 megapixels decode one at a time | Otherwise peak memory is eight times the largest image |

Library behavior that the code and its tests depend on:

- Pillow only warns between 89 and 179 megapixels, so Mirelay has its own limit.
- `convert("RGB")` clips 16-bit greyscale instead of scaling it.
- libheif applies a HEIC's rotation, and pillow-heif then resets the EXIF tag, so it is not applied twice.
- `draft` selects a reduced JPEG scale, or a thumbnail embedded in a HEIC.
- Corrupting three random bytes made the EXIF parser raise `IndexError`, which the first version missed.

## HEIC licenses

The license files in the wheels of pillow-heif 1.10 put them under GPLv2, because they bundle x265.
libheif and libde265 are LGPLv3. pi-heif omitted the encoder and was LGPLv3, but is discontinued, and
a decoder of untrusted files needs updates. So pillow-heif is an extra, and without it each HEIC file is
listed with the command that installs it. The next run picks those files up. HEVC patents were not
reviewed.
