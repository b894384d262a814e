# F907: another copy of a refused request applies later (open)

**Found by** a model-run review of the manual, as [contradiction D6](suspected-bugs.md).

**How it showed.** On a ledger in memory, a withdrawal is refused for its amount. The same signed message applies once the balance has risen.

**Cause.** A refusal by the leader's check is not committed, so it leaves no receipt.

**Fix.** None was attempted. It would need a ledger entry for every refusal.

**Test.** `tests/ledger/test_refused_request_copies.py`, an expected failure.
