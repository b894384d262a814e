# F427: the sRGB copy of a wide-gamut photo counted as another photo

**Found by** an independent, model-run test of the clients (promise K20, the reproduction `photo_copies_and_valid_files`).

**Symptom.** 200 Display P3 photos and their sRGB exports gave 269 usable photos. They now give 200.

**Cause.** Thumbnails ignore color profiles, and the conversion moves a signature by more than the limit.

**Fix.** The comparison also tries each signature as converted to and from Display P3 and Adobe RGB. Copies recognized, of 1,000 CIFAR-10 images, converted by LittleCMS and saved as JPEG:

| Conversion | Before | After |
|---|---|---|
| sRGB to P3; to Adobe RGB | 613; 278 | 1,000; 1,000 |
| P3; Adobe RGB to sRGB, reading the images as wide-gamut, so that colors clip | 479; 148 | 943; 910 |

The 50,000 training images still have no match between different files.

**Rejected.** Converting the thumbnails: their hashes identify used photos and secret data, stored signatures have no profile, and a copy that only lost its profile would be missed.

**Cost.** The search takes 7 CPU seconds instead of 3 for 50,000 photos in one class. Other color spaces are not tried.

**Test.** `test_srgb_copy_of_a_display_p3_photo_is_recognized` in `tests/tasks/test_photo_similarity.py`.
