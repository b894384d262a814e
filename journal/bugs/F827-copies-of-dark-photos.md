# F827: resized copies of dark photos counted as further photos

**Found by** an independent, model-run test of the clients (promise K20).

**How it showed.** 200 photos at 15% of their exposure, each with a smaller JPEG copy, counted as 251.

**Cause.** The [limit for a copy](../photo-copies.md) shrinks with the contrast, but JPEG's rounding error does not.

**Fix.** In a contributor's directory, the limit is at least an RMS of 1. The case now counts 200. The operator's selection is unchanged, because a ledger commits to its hash.

The value was chosen on the even-numbered CIFAR-10 training files. These figures are of the odd ones, with thumbnails of 32 pixels:

| Photos | Missed of 200 copies, before | After | Of 2,500 distinct photos, those with a match, after |
|---|---|---|---|
| 15% exposure | 52 | 0 | 0 |
| Fog | 50 | 0 | 0 |
| 5% exposure | 197 | 0 | 173 |

**Cost.** Almost black photos can be taken for copies, and are then skipped. None was before. No preset has thumbnails of 16 pixels, but with that `image_size`, 82 of the first row's copies are still missed.
Real night photos were not measured.

**Tests.** `tests/tasks/test_dark_photo_copies.py`. Both fail without the fix.

**Stronger compression.** An independent, model-run test saved half-size copies of 200 photos at 15% exposure in other formats. With AVIF they counted as 237, and with JPEG at quality 50 as 212.
Compression shifts the colors and the mean, but keeps the pattern of luma. So within an RMS of 3, a contributor's photos also match if their luma differs by a deviation below 1, and below 0.3 of its own.
That share was chosen on one half of 5,000 CIFAR-10 photos, enlarged to 256 pixels for the copies. These figures are of the other half:

| Exposure | Missed of 200: JPEG 50 | JPEG 20 | AVIF | WebP | Of 2,500 distinct photos, taken for copies |
|---|---|---|---|---|---|
| 15% | 85 → 0 | 194 → 26 | 5 → 0 | 2 → 0 | 0 → 0 |
| 5% | 65 → 34 | 189 → 177 | 7 → 5 | 0 → 0 | 11 → 26 |

**Still open.** At quality 20 or 5% exposure, a copy differs from its original by more than distinct photos do. `test_strongly_compressed_dark_copies_count_once` is expected to fail.
