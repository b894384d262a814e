# F1951: a request for a deferred turn got `state_conflict`

**Found by** an independent, model-run test of the core (`deferred_turn_gets_wrong_error_code`). The protocol promises `turn_closed` for a turn that has ended.

**Cause.** That code required a settlement, which a deferral postpones.

**Fix.** An upload, submission or withdrawal of a refused or deferred turn gets `turn_closed`. Entries record refusals, so this needs rules 5.

**Test.** `test_request_for_a_deferred_turn_is_told_that_it_ended` in `tests/ledger/test_interrupted_turns.py`.
