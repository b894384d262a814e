# F1835: a third cell replaced a transcript, and a truncated recording kept all of its own

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** `clip1|Monday 1|noisy` was trained as "noisy". A quarter of a WAV file was trained with the whole transcript.

**Cause.** The reader took a row's last cell. FFmpeg decodes a truncated WAV, MP3, Ogg or WebM file without an error.

**Fix.** A different third cell is used only if most rows repeat their text, and it keeps 80% of the second cell's letters. Otherwise the row is listed.
A recording is compared with the size or duration that it declares, and an Ogg file needs a complete last page. A stream that declares neither cannot be checked.

**Cost.** None was measured. **Test.** `tasks/test_damaged_recordings.py`.
