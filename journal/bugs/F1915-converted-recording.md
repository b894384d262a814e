# F1915: a used recording was trained on again as its MP3 conversion

**Found by** an independent, model-run test of the clients (promises K11 and K8).

**How it showed.** `NAME.mp3` beside a used `NAME.wav` shared `NAME.txt`, and a second turn on the same speech was accepted. It also replaced an excluded `NAME.wav`.

**Cause.** A lossy codec changes the samples, which were a recording's only identity.

**Fix.** Of the files with one path and transcript but different suffixes, one is used, a lossless one first. The others are listed.
A used or excluded recording also leaves a hash of its name, format and length in steps of 0.2 s. It matches a file in another format, after a move or the original's deletion too.
A used one must also have the same transcript. If 0.4.0 used the MP3, the contributor loads that release's format once to find it.

**Rejected.** An acoustic fingerprint would also cover renamed conversions, but needs a calibration on real speech, which was not done.
Without the format in the hash, each speaker's `001.wav` of one prompt would count once.

**Cost.** Two recordings with the same name and length in different formats can be taken for one. A renamed conversion, or one in the same format, still counts as new.

**Tests.** Those of recordings in `tests/contributor/test_edited_copies.py`. `test_renamed_conversion_is_used` is expected to fail.
