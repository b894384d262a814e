# F322: `check` on copies used up photos for ever

**Found by** an independent, model-run test of the clients (promise K19).

**How it showed.** After a turn on 400 photos, `check` on resized copies and a revert of the turn, none of the originals was unused.

**Cause.** The ids of copies were stored as used for ever, and the originals were then copies of those.

**Fix.** Copies are derived at each selection, and never stored. Only the ids of 0.1.0, which are permanent anyway, are still migrated.

**Cost.** A dataset with copies of used photos repeats the search after each turn. Ids that 6b06b76 has stored stay used.

**Test.** `test_copies_are_released_with_the_turn_that_used_their_originals` in `tests/contributor/test_changing_data.py`.
