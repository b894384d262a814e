# F93: the upgrade refused an unchanged secret photo directory

**Found by** an independent, model-run test of upgrades and archives (the reproduction `secret_photos_change_hash`).

**Symptom.** `network recalibrate` said that the directory had another hash than the ledger.

**Cause.** The hash covers the selected photos, and the selection changed: similar photos and trash are skipped, and
four more formats are read.

**Fix.** If a directory's hash differs, `recalibrate` and `replace validator` pack it with the selection of 0.1.0
(`tasks/photos/format1_selection.py`), and use that pack if it has the ledger's hash. Otherwise, as with a Pillow that
resizes differently, the error names a validator's file as the remedy.

**Rejected.** Only keeping similar photos: a BMP file or a trash directory changes the hash too.

**Cost.** The directory is decoded again, without the cache, after a mismatch.

**Test.** `tests/operator/test_format1_photos.py`.
