# F2062: excluding one long recording skipped most recordings of its speaker

**Found by** an independent, model-run test of the fix of [F1915](F1915-converted-recording.md) (promises B1 and K5). No release had it.

**How it showed.** After the exclusion of one recording of 15 s, 42 of the speaker's 120 others were usable, and no turn started. Recordings of 28 s also counted as duplicates of each other.

**Cause.** A signature has 8 spectra for any length, so those of a long recording all approach the speaker's mean spectrum. F1915 was measured mostly on single digits.

**Fix.** A match must pass one more test. Each spectrum loses its projection on the recording's mean spectrum, and the cosine of what remains must be at least 0.5.
The same name in another format is exempt. So is a steady sound, of whose spectra under 5% remains. The stored signature is unchanged.

These figures are of random sequences of digits by the 6 speakers of the Free Spoken Digit Dataset, with 100 recordings for each speaker and length. The design and both limits were chosen on the same data, so none of it is held out.

| Length | Others that one exclusion skips, before | After | False duplicates of 600, before | After |
|---|---|---|---|---|
| One digit | 0.11 | 0.11 | 0 | 0 |
| 2 s | 0 | 0 | 0 | 0 |
| 5 s | 0.04 | 0.01 | 0 | 0 |
| 10 s | 13.6 | 0.01 | 0 | 0 |
| 15 s | 47.4 | 0.02 | 0 | 0 |
| 28 s | 77.4 | 0.01 | 15 | 1 |

Of 2,520 renamed copies (MP3 and AAC at 32 kbit/s, M4A at 64, Opus at 24 and 12), an exclusion misses 1 and the strict limit 19, both before and after.
Of 450 copies that were clipped, padded, mixed with noise or shortened by 3% or 8%, an exclusion finds 409, both before and after.

**What failed.**
- Subtracting the mean spectrum keeps each cell's loudness, which is lower at both ends of every recording. A least cosine of 0.7 lost a clipped copy, and 0.6 left 0.45 false matches at 28 s.
- Normalizing each cell first let the cosine of a true copy fall to 0.62.
- Without the exemption of steady sounds, a synthetic sustained vowel and its MP3 had a cosine of 0.19.

**Cost.** A comparison has 4 kB more for each recording, and twice the matrix products, which was not timed. One of 45 copies of synthetic steady sounds, a hum of 1 s as Opus at 12 kbit/s, now escapes its exclusion. F1915 has that bit rate as open.

**Tests.** `tests/tasks/test_long_recordings.py`.
