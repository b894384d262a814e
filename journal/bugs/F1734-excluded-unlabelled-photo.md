# F1734: an excluded unlabelled photo was trained on after a move

**Found by** an independent, model-run test of the contributor's client. 120 excluded photos of a camera roll were published once they were sorted
into classes.

**Cause.** Ids came from the index, which has no unlabelled photo.

**Fix.** The decision reads the photo, and stores its hashes and signature before the request is answered.

**Cost.** One decoding for each excluded photo.

**Test.** `test_excluded_unlabelled_photo_survives_a_move` in `tests/contributor/test_lasting_decisions.py`.
