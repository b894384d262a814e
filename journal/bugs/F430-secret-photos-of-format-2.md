# F430: the secret photo directory of an existing network lost its committed hash

**Found by** an independent, model-run attempt to break the fixes F420 and F422 (the reproduction `secret_photos_of_previous_release_change_hash`).

**Symptom.** `network replace validator` refused the unchanged directory of a network from 6b06b76.

**Cause.** Those fixes, F426 and F427 changed the selection, and only that of 0.1.0 was tried as an alternative.

**Fix.** `photos/format2_selection.py` reproduces the selection of 6b06b76, which is tried next. On the test's directory, that commit's own code gives the same fingerprint.

**Cost.** One more decoding of the directory, when its hash differs. The gray TIFF files that [F61](F61-gray-tiff.md) corrected still get other pixels, and need the pack.

**Test.** `tests/tasks/test_format2_selection.py`.
