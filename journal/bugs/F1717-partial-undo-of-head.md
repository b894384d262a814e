# F1717: `undo --partial` of the head discarded the whole turn

**Found by** two independent, model-run tests, of a turn's life and of the clients' record.

**Symptom.** With no turn in training, the command restored the parent: a loss of 2.80, against 2.47 at the best share.

**Cause.** `request_undo` restores at once if that discards no other work, and ignored `is_whole`.

**Fix.** Under rules 5, an operator's partial undo always goes to a validator. An overturn keeps the shortcut, because two tests have just shown that
the parent is better.

**Cost.** It needs rules 5, and such an undo needs a validator.

**Test.** `test_partial_undo_of_the_head_awaits_a_validator` in `tests/ledger/test_undo.py`.
