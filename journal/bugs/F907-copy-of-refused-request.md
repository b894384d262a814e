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

**Requests without a checkpoint** were protected only while the leader remembered their id, as a model-run reading of this entry noted. On three real replicas, such a withdrawal was refused, and applied after an election.
The leader now refuses them with the same `state_conflict`, which it already did after every cold start. A client that has read nothing yet needs one more round trip, and one that never signs a checkpoint must start to.

**Limits.** `join_queue` and `leave_queue` need no checkpoint, because tickets are also signed offline. A late copy moves no credits, and gives no turn without the account's signed polls. An answer that asks for a retry, such as
`overloaded`, is no refusal. Neither is `segment_missing` for a turn or a verdict, which their clients answer with an upload and the same request.

**Causes outside the ledger.** The leader refuses `activate-rules` while a machine lacks the release, and `set-recipe` if it lacks the metric. Both commands report that as final, and in the simulator a copy of each applied once the cause was gone.
The rule above cannot cover them, because the cause can end at the same index. The leader now repeats such a refusal of the operator for the rest of its term, and the next leader's bound covers it. Running the command again signs a new nonce.
The same check could also refuse the retry of a request that was already proposed, and then committed. That retry now waits for the commit.

**Tests.** `tests/ledger/test_refused_request_copies.py`, and `tests/end_to_end/test_refused_requests.py` with a killed leader. `tests/replica/test_refused_operator_requests.py` has the causes outside the ledger.
