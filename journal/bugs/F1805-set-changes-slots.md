# F1805: `set` shortened the slots of open turns, and the operator's own

**Found by** independent, model-run tests of the clients' record and of administration.

**Symptom.** After `set slot_ms=1000`, a member with a slot of 40 s was overtaken and expired. `set turn_duration_ms` replaced a slot of 30 s with the
default of 4.8 s.

**Cause.** The slots and the members' presence read the current parameters. `set` recomputed the default slot whenever the interval changed.

**Fix.** Both use the terms of the member's turn. `set` keeps a slot that is longer than the default.

**Cost.** A shorter interval no longer shortens such a slot, unless the command names `slot_ms`.

**Test.** `test_member_keeps_the_slot_and_the_lease_of_its_turn` in `tests/scheduling/test_changed_terms.py`, and the last test of
`tests/end_to_end/test_join_link.py`.
