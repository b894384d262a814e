# F1790, in part: a validator could refuse audits for good

**Found by** reading, in an independent, model-run test of turns.

**Cause.** A failed replay left `is_replaying` set, and only the recording of a new version cleared it. With a full backlog, none came.

**Fix.** It follows from the number of versions that the running replay has left, which is reset however that replay ends.

**Test.** `test_failed_replay_does_not_exclude_audits_for_ever` in `tests/validator/test_delta_recorder.py`.
