# F1808: the network's faults counted against its members (partly fixed)

**Found by** model-run readings of the design and the journal. In a checked record under faults, 14 of 63 honest turns ended, lost their tickets, and counted toward a deferral.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A member that was cut off with the old leader expired like a dropout. | Under rules 5, a new leader voids a turn whose lease ends without one poll or upload at that leader. The ticket returns, and no failure counts. |
| An outage that only clients see ended all turns like dropouts. | Under rules 5, a turn that expires is voided if another called or assigned device fell silent with it, and nobody has polled for half a lease. That does not apply directly after a voided turn of the account. |
| After a missed slot, `turn_timeout_ms` ran while an undo or a full backlog of audits blocked all submissions. | It stops meanwhile, for a member that is ready. |
| Inverses counted among the three versions that overtake a member. | Only turns count. |

**What a staller gains.** One that is silent across an election keeps its ticket once. It cannot cause elections, and its earlier failures still count. One that reaches the new leader, or is not ready during an undo, expires as before.
Two accounts can imitate an outage only while no other device polls. They are then deferred after four stalls instead of two.

**Result.** On three real replicas, both scripted devices were cut off. The member's turn was voided and its ticket returned. Before the fix it was abandoned.

**Still open.** An outage that spares one polling device, or that hits a network's only device, gives the leader exactly the inputs of dropouts. Such a turn loses its ticket and counts, as does one that times out in an outage's first half lease.
Voiding whenever several members vanish together was rejected: a group of stallers could do so beside waiting devices.
The record under faults was not run again, so the share of the 14 that remains is unknown.

**Tests.** `tests/scheduling/test_network_faults.py`, with an expected failure for the open part. `test_new_leader_grants_two_leases` expected the abandoned turn, and now expects a voided one at the same instant.
The two devices of `test_scripted_dropouts_overlap_in_the_ledger` were alone, which now is an outage, so a third one polls there.
