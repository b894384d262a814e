# F811: a follower that is cut off from its peers, but not from clients, slows the chain

**Found by** an independent, model-run test of the core (the reproduction `cut_off_follower_slows_chain`; promises B22 and K6).

**Symptom.** With turns of 2 s, the rate fell from 72 to 16 versions a minute. With the follower killed instead, it went from 84 to 78.

**Cause.** The follower held each request for 2 s while it waited for the client's index, which it could not reach, and then answered `replica_behind`.
Unlike `replica_recovering`, that did not make the client avoid it.

**Fix.** A replica that reaches no leader refuses at once. A client avoids a replica that answers a read with `replica_behind`, unless the read was a long poll, which a current replica ends in the same way.

**Measured** on three replicas, a validator and four stock contributors, with turns of 2 s and 30 s for each value. They shared four cores on a busy machine. No turn paid a fee for time.

| Versions a minute | Before | After |
|---|---|---|
| No fault | 100 and 100 | 110 and 122 |
| A follower is cut off from its peers | 32 and 30 | 116 and 114 |
| Only its own connections are blocked | Not measured | 112 |
| It is killed | 104 | 102 |

**Cost.** During an election, a client whose index is ahead of a replica's retries with its backoff, instead of waiting on that replica.

**Tests.** `tests/client/test_lagging_replica_selection.py` and `tests/end_to_end/test_cut_off_follower.py::test_follower_without_a_leader_does_not_wait_for_the_clients_index` fail without their part of the fix.
`test_client_claims_the_fee_if_the_follower_never_returns` had depended on the bug: only a read that the follower delayed by 0.8 s gave its scripted holder the time to poll that follower. It now waits for that poll, and has the same assertions.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_client_claims_the_fee_if_the_follower_never_returns`.
