# F108: evidence misses gradual backdoors, photos and text (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Three turns of `gradual-backdoor` reach 99.6% success, and none converts more than 21% of the examples. Only `synthetic-images` accepts evidence.
Forgeries convert up to 42%, against a threshold of 50% ([F67](bug-F67-ordinary-backdoor.md)).

**Cause.** Evidence compares one turn with its parent, under limits that were measured on one task.

**Tried offline.** Comparing with the version before the first of those turns converts 98% at the third. But an honest turn after them would be convicted as well, and forgers
would have the change of several turns to use. Evidence for photos and text was not attempted: each needs its own measurement of forgeries first.

**Next to try.** Evidence over a range of versions, which reverts them without a forfeit.

**Tests.** In `tests/validation/test_backdoors.py`, `test_some_turn_of_a_gradual_backdoor_is_overturned` and `test_photo_and_text_tasks_accept_evidence` are expected to fail.
