# Photo ids that no library can change

## Problem

An id was a hash of the thumbnail: decoded, resized, encoded as JPEG and decoded again. After an upgrade
of Pillow and a rebuilt index, used photos counted as new, and a turn on them risks the deposit.

Each stage was compared under Pillow 13.0.0 and 13.1.0. The wheels bundle different versions of
libjpeg-turbo, but their output was equal. A first trial with 120 files of up to 640 x 480 pixels found no
difference at all. The cause is `Image.reduce`, which `resize(reducing_gap=3)` calls: its rounding changed
for the factors 6, 7, 10, 12 and 14, while the mean output for 2 to 5 and 8 is the same. It affects
mainly large PNG and WebP files, because the JPEG decoder scales first.

## Options

| Id | Result |
|---|---|
| Thumbnail, with our own resampler or a pinned Pillow | Not built. It still depends on four decoders. |
| The whole file | Not built. Rating a photo would make it new. |
| A perceptual hash | Not built. Bits near a threshold flip, so it needs a distance, not equality. |
| **The compressed image data, without tags** | Chosen. It needs a small parser for each container. |

The thumbnail's hash still finds lossless copies, orders a dataset, and makes its fingerprint equal to
that of its pack. It is an *alias*: when a dataset is loaded, each photo with an alias among the used ids
gets its own id recorded. That is also the migration, since version 0.1.0 recorded exactly these aliases.
An existing index keeps its thumbnails, and only gains a table. Incrementing its format version would
have discarded the only record of the old Pillow's output. Matching resized copies can later add aliases.

## Measurements

60 CIFAR-10 images, enlarged to 400 to 1,600 pixels, 20 each as JPEG, PNG and WebP, with `image_size = 32`:

| Case | Photos recognized |
|---|---|
| Commit 4cd41ba, Pillow 13.0 to 13.1, index deleted | 31 |
| Content hashes, the same change | 60 |
| 4cd41ba with 13.0, to content hashes with 13.1 | 60 |
| The same, with the index deleted before the first start | 31 |

The last case cannot be recovered without the old Pillow. Indexing 10,000 CIFAR-10 JPEG files on a loaded
machine took 12 and 17 s before, and 20 s twice after. An unchanged directory took 0.1 to 0.2 s, and now 0.4 s.

## AVIF, TIFF, BMP and GIF

AVIF shares HEIC's container. A TIFF's id covers the first page's strips or tiles, a GIF's the first frame,
and a BMP's everything but its resolution and color space. Most raw camera files are TIFF containers that
start with a preview, which would duplicate the JPEG beside them, so a reduced-resolution first page is
skipped. That was tested on a generated file only. An index remembers unrecognized files, so it retries them once.

## Other stored hashes

A pack's fingerprint, and so the secret data's hash, covers stored pixels and involves no decoder. A pack
that is rebuilt from its directory with another Pillow can differ: a validator refuses it by name, and
`rotate-secret` can miss its overlap with the public pack. Synthetic fingerprints hash msgspec's JSON of a
description. The archived network of 4cd41ba opens with both msgspec 0.21 and 0.23.
