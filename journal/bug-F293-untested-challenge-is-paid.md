# F293: a closed network pays a turn with an untested challenge (open)

**Found by** an independent, model-run attempt to break the fix of [F15](bug-F15-free-challenge-after-close.md).

**How it showed.** After `close`, the only validator was down for the window and `gate_timeout_ms`. A backdoor with a true, timely challenge earned 12. 6b06b76 voids it.

**Cause.** Without a validator, the ledger cannot tell this challenge from the false one of F15, and it must settle the turn at the timeout.

**Not fixed,** for lack of time. The fix of F15 stays: before it, any stranger could cancel every pending reward for free.

**Next to try.** Return the deposit at the timeout, and keep the reward and the bond until a validator or the operator decides. That splits a turn's settlement into two events.

**Test.** `tests/ledger/test_overdue_challenges.py::test_turn_is_not_paid_before_its_challenge_has_a_verdict` is expected to fail.
