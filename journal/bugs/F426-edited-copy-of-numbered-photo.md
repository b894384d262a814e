# F426: the edited copy of a trashed or locked photo was trained on

**Found by** an independent, model-run test of the clients (promise S4, the reproduction `edited_copy_of_trashed_photo`).

**Symptom.** In a Takeout, `Holiday (7)-edited.jpg` was contributed although the sidecar of `Holiday (7).jpg` marked it as trashed.

**Cause.** The number was split off before the edit suffix was removed, so a number in front of the suffix stayed in the stem.

**Fix.** It is split off again afterwards. That costs nothing.

**Test.** `test_edited_copy_of_a_numbered_photo_shares_its_sidecar` in `tests/tasks/test_photo_exclusions.py`.
