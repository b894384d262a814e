# F1708: `close` cancelled rewards while a validator was auditing

**Found by** an independent, model-run test of administration.

**Symptom.** With audits slower than the chain, `close` voided 19 to 21 of about 37 accepted turns, although the validator kept running.

**Cause.** `void_overdue_turns` was meant for a network whose validators have stopped, but the ledger cannot know that, so it gave all unaudited turns
one deadline.

**Fix.** Under rules 5, time alone voids nothing. The leader proposes `VoidTurn` for an overdue turn only after no validator has polled or reported a
problem for `gate_timeout_ms`. A new leader starts that time again.

**Rejected.** Counting the deadline from the newest audit fails for a validator that replays the chain, waits for a rotated dataset, or needs longer
than the timeout for one audit. Refusing `close` during a backlog would not cover those either.

**Cost.** It needs rules 5. A validator that runs but can never audit keeps the deposits of a closed network locked until the operator stops it.

**Test.** `tests/scheduling/test_closure.py`. The two ledger tests that expected time alone to void now run under rules 4, and one also runs under
rules 5 with the leader's command.
