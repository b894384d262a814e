# F466: after a revert, the client trained on its undone examples first

**Found by** an independent, model-run test of the clients, as a lead: five turns in a row earned nothing, although new data existed.

**Cause.** A revert releases a turn's examples, and the order of a dataset is fixed, so they came first again. Since [F62](F62-undone-deltas.md), such a turn is unpaid.

**Fix.** Released examples follow all others.

**Cost.** One more search of the ids, for an account with a released submission.

**Test.** `contributor/test_loop.py::test_examples_of_an_undone_turn_are_read_last`.
