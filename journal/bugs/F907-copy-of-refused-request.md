# F907: another copy of a refused request applies later

**Found by** a model-run review of the manual, as [contradiction D6](../suspected-bugs.md).

**How it showed.** On a ledger in memory, a withdrawal is refused for its amount. The same signed message applies once the balance has risen.

**Cause.** A refusal by the leader's check is not committed, so it leaves no receipt.

**Fix.** The first guess, that it needs a ledger entry for every refusal, was wrong. A request already has a signed checkpoint, and
every copy of one that was refused at index N has a checkpoint of at most N. The leader remembers N for 65,536 ids, and admits
such a request only with a later checkpoint. For the refusals that it has evicted, and those of earlier leaders, it keeps one upper
bound. The answer is the `state_conflict` after which released clients sign again by themselves, which a client that has
reported the refusal never does. This covers withdrawals, challenges, joining and leaving the queue, and every request of the operator.

| Rejected | The case that breaks it |
|---|---|
| An entry for every refusal | Any new key can grow the ledger for free. Without entries for unknown accounts, their requests apply after they register. |
| A signed revision of the account | A challenge is refused because the turn is not accepted yet, or a ticket because of the deposit. Both become valid while the account is unchanged. |
| An expiry time | The copy applies before it, and a contributor needs no correct clock. |
| Only the leader's memory | An election or a flood of refusals erases it. |

**Cost.** One more round trip for a request that was signed before an election.

**Limits.** A request without a checkpoint is protected only while the leader remembers its id. An answer that asks for a retry, such as
`overloaded`, is no refusal.

**Tests.** `tests/ledger/test_refused_request_copies.py`, and `tests/end_to_end/test_refused_requests.py` with a killed leader.
