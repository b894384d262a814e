# F108: limits of evidence (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** A gradual backdoor cannot be challenged, and photo and text networks accept no evidence.

**Cause.** Evidence tests one turn, and only `synthetic-images` parses it.

**Test.** `tests/validation/test_backdoors.py::test_some_turn_of_a_gradual_backdoor_is_overturned` is expected to fail.
