# F1738: an excluded item returned in another form

**Found by** an independent, model-run test of language tasks, and a reading of the journal. An excluded conversation was trained on after one more
exchange, and a photo as a later, re-encoded copy.

**Cause.** An exclusion stored only exact hashes.

**Fix.** It also stores a hash of each prefix of the messages, a photo's signature, and a recording's samples. For exclusions of 0.4.0, each
conversation is also hashed as it was after each reply. A branch that shares only earlier messages stays a separate conversation.

**Cost.** With 1,000 excluded photos among 20,000, a load took 5.1 s instead of 3.1 s.

**Test.** `test_excluded_conversation_covers_its_other_lengths` and `test_exclusion_covers_copies_and_survives_a_move` in
`tests/contributor/test_lasting_decisions.py`.

**Follow-up.** An independent, model-run reading of this fix found that an excluded conversation with a password or an address stored no content, so its earlier export was used.
The content is now recorded before the filters run (the last test of `tests/contributor/test_changing_text.py`).
