# F89: timeouts waited for an eighth of the window

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** With a window of one day, one of two validators down and no other writes, a refused turn still had its deposit
locked after 40 s. The promised limit was 10 s, and the next entry was three hours away.

**Cause.** The rules read the time of the last entry. An idle leader appended one only for a payment, or after an eighth of the window.

**Fix.** `has_expired_deadline` also covers the timeout of a confirmation, the overdue turns of a closed network, and the moment from which a
validator may confirm its own finding on a turn or a challenge. That last one has no event, so it counts only while it lies between the last
entry and the leader's clock. Otherwise the leader would append entries without end.

**Cost.** Up to two entries for each unconfirmed finding. No rule changes.

**Tests.** `tests/validator/test_idle_ledger.py` fails without the fix. `tests/ledger/test_deadlines.py` checks that each deadline gives exactly one entry.
