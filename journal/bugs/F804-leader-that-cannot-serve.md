# F804: a replica that could not serve won an election, and stopped the ledger

**Found by** an independent, model-run test of the core (the reproduction `recovering_leader_stops_ledger`; promises C6 and B8). The fix of [F08](F08-vote-without-base-checkpoint.md) had caused it.

**Symptom.** A replica with an empty disk had caught up with an archived ledger, and still downloaded its base checkpoint. The leader paused for 2 s, and that replica won the election.
Nothing was committed for the remaining 98 s of the download, beside two current replicas.

**Cause.** Such a leader has no proposer. Its heartbeats succeed, it has no uncommitted entry that could time out, and handovers needed a proposer. A leader that replays a long log was in the same state.

**Fix.** A leader that has no proposer 1 s after committing its whole log hands over, if a follower serves and a majority is active. It tries those followers in turn.

**Rejected.** Forbidding its campaign, since it may have the only newest log. Stepping down without a successor, which would repeat elections while all replicas replay.

**Cost.** That failover takes 1 s and one election longer than an ordinary one. Rules version 1 has no handovers, so the first start after an upgrade from 0.1.0 waits for its leader's replay. That leader's first entries activate version 2.

**Tests.** `test_leader_that_cannot_serve_*` in `tests/replica/test_handover.py`. Five of the six cases fail without the fix, and the sixth checks that a leader without a successor stays.
The reproduction `replaying_leader_stops_ledger` passes too.
