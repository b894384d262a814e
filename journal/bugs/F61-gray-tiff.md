# F61: gray TIFF files were read as black or as negatives

**Found by** an independent, model-run test of real photos and text (promise K22).

**How it showed.** 12-bit files gave nearly black thumbnails, and 16-bit WhiteIsZero files negatives.

**Cause.** Pillow opens both in the mode `I;16` with unchanged samples, and the decoder assumed 16 bits with black at zero.

**Fix.** It reads `BitsPerSample` and `PhotometricInterpretation`. The signature also admits BigTIFF. An existing index decodes its TIFF
files again, recognized by content. Discarding whole indexes was rejected, because those of 0.1.0 migrate the ids of used photos.

**Cost.** One read of each file's first block at the first start. A directory with such files gets another fingerprint; packs do not change.

**Test.** `tests/tasks/test_tiff_variants.py`.
