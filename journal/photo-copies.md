# Resized and re-encoded copies

## Problem

A photo and its copy from a messenger have different [ids](photo-ids.md). So both counted, and the copy of a
used photo looked like new data.

## Design

A signature is the thumbnail's mean color in 8 x 8 cells. The limits were chosen on CIFAR-10's 10,000 test
images, where the nearest two have an RMS difference of 7.4 of 255. Copies of 200 of them:

| Copy | Median RMS | 99th percentile | Largest cell difference, 99th percentile |
|---|---|---|---|
| 128 pixels, JPEG quality 75 | 0.9 | 1.1 | 4 |
| 64 pixels, GIF | 1.4 | 2.2 | 13 |
| 32 pixels, JPEG quality 85 | 1.4 | 2.9 | 12 |
| 32 pixels, JPEG quality 50 | 3.8 | 6.6 | 27 |

A false match drops a photo, so the limits give up the last row: an RMS of 3, at most 12% of the photo's
contrast, and 12 in any cell. Only photos of one class are compared, because a small defect can be what
separates two classes. A binary perceptual hash was not tried. A copy's hashes become aliases of the photo.

## Results

`benchmarks/photo_copies.py`, on the 50,000 training images, finds **no match between different files**.
Each of these rows has 500 copies:

| Copy | Recognized |
|---|---|
| 256 pixels, JPEG quality 30 | 498 |
| 128 pixels, WebP quality 75 | 499 |
| 32 pixels, JPEG quality 85 | 483 |
| 24 pixels, JPEG quality 85 | 268 |
| 32 pixels, JPEG quality 50 | 68 |

The index stores the signatures. The search runs at every load, and takes 2.5 CPU seconds for 50,000 photos in one class.

## Originals that are gone

With ids alone in the state directory, a copy counted as new once its used original had left the collection, which is
what "optimize storage" does to a whole library. Keeping signatures in the index would not cover a new directory. So the state
directory has them, at 208 bytes a photo. They are written when the dataset is loaded, and not with each submission: that
keeps the write off the handoff, and covers photos that an earlier release used.

## Limits

Scanned documents and fixed cameras were not measured, and will have more false matches than CIFAR-10.
