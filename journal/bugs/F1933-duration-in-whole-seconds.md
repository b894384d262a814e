# F1933: a `duration` in whole seconds skipped complete recordings

**Found by** an independent, model-run test of the fix of [F1844](F1844-misread-data.md), which caused it. No release had it.

**Symptom.** With values such as `0:02` for 2.6 s, 148 of 200 recordings were skipped as partly transcribed.

**Cause.** The tolerance was 0.25 s, whatever the precision of the value.

**Fix.** It is 1 s for a whole number of seconds.

**Cost.** Such a row can omit the last second of its recording unnoticed.

**Test.** `test_duration_may_be_truncated_to_seconds` in `tests/tasks/test_recording_segments.py`.
