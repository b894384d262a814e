# F1915: a used recording was trained on again as its MP3 conversion

**Found by** an independent, model-run test of the clients (promises K11 and K8).

**How it showed.** `NAME.mp3` beside a used `NAME.wav` shared `NAME.txt`, and a second turn on the same speech was accepted. It also replaced an excluded `NAME.wav`.

**Cause.** A lossy codec changes the samples, which were a recording's only identity.

**Fix.** A recording's signature has 8 spectra of 128 bins from 94 to 2,094 Hz. Their times follow the mean and the deviation of the energy's time, so a codec's delay and padding do not move them.
Two recordings are one if those deviations agree within 10%, and one minus the cosine of their spectra is at most 0.01. The limit is 0.04 for an exclusion, and for the same name in another format.
[F2062](F2062-long-recordings-of-one-speaker.md) adds a condition for long recordings.
Of the files with one path and transcript but different suffixes, a lossless one is used. If 0.4.0 used the MP3, the contributor loads that release's format once to find it.

The design and both limits were chosen on three speakers of the Free Spoken Digit Dataset, in which each says every digit 50 times. These figures are of the other three,
with 1,500 digits and 75 concatenations of 20:

| Renamed copy | Missed at 0.01 | Missed at 0.04 | Copies |
|---|---|---|---|
| MP3 at 128 or 32 kbit/s, AAC at 32, Opus at 24, resampled WAV at half the volume | 0 | 0 | 555 |
| M4A at 64 kbit/s | 3 | 0 | 112 |
| Opus at 12 kbit/s | 21 | 4 | 112 |

At 0.01, none of the 1,575 matched another. At 0.04, one matches 1.1 others on average, so an exclusion can skip and list another take of the same word.

Tones that differ by under 1 Hz have the same spectra, which merged 91 of 104 synthetic recordings. So a recording with 98% of its power in 7 bins, or above 2,094 Hz, matches only a conversion with its name.
None of the 3,150 recordings of speech is such a tone.

**What failed.** The first fix stored a hash of the name, format and length. It missed a renamed file, and an exclusion of `alice/001.wav` skipped `bob/001.mp3`.
With 32 bands and frames of 32 ms, two takes of a digit were as close as 0.005, and frames of 128 ms missed more MP3 copies.

**Cost.** 1 kB for each recording, and 1 CPU second for 20 minutes of audio in each load.

**Still open.** A part of a recording, and some copies at the lowest bit rates, count as new. Matching parts needs an index of short frames, which would store far more of an excluded recording. It was not built.
[F1937](F1937-shorter-copy-of-excluded-text.md) has the excerpts of text.

**Tests.** Those of recordings in `tests/contributor/test_edited_copies.py`. `test_part_of_a_used_recording_is_used` is expected to fail.
