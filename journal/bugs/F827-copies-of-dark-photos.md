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

**Still open.** An independent, model-run test saved half-size copies of 200 photos at 15% exposure in other formats. With AVIF they counted as 237, and with JPEG at quality 50 as 212.
A higher limit was not tried, because the present one already merges distinct photos at 5% exposure. `test_strongly_compressed_dark_copies_count_once` is expected to fail.
