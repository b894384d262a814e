# F15: a free challenge cancelled audited rewards after `close`

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** The operator closed the network and stopped the validators. A stranger challenged an audited turn with invalid
evidence. The turn was voided without its reward, and the stranger got the bond back.

**Cause.** `void_overdue_turns` voided every overdue turn of a closed network, including those that only an untested challenge kept open.

**Fix.** Under rules version 3, such a turn is paid if it has an audit and no validator has supported a challenge of it. The rule
follows the network's version and not the turn's, so an activation also protects the turns that are already open. A turn without an audit,
or with a supported challenge, is still voided: nobody can cause either for free.

**Rejected.** Refusing challenges after the closure would pay the last window's cheaters. Refusing them only while no validator is
online misses a challenge that arrives just before the validators stop.

**Cost.** A rules version: a network keeps the bug until `network activate-rules`. If the operator stops the validators early, a
true challenge is not tested and its turn is paid, so the manual says to keep one running.

**Test.** `tests/ledger/test_overdue_challenges.py`, which fails without the fix and also pins the result under version 2.

**Regression.** An independent, model-run attempt to break this fix got a backdoor paid: [F293](F293-untested-challenge-is-paid.md).
Its fix replaces the one above: the turn waits for a validator, and is paid after the dismissal.
