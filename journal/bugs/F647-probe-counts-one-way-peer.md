# F647: a peer that could not reach the leader kept a challenge window running

**Found by** an independent, model-run test of the core, by reading. It was shown in a test of the probe, and not on real processes.

**Symptom.** Clients reach only a follower that hears the leader, but whose own connections are blocked. No challenge can arrive, but ledger time runs.

**Cause.** Since [F445](F445-probe-counts-recovering-peer.md), the probe counted every peer that serves and names this leader.

**Fix.** A peer counts only while its health reports arrive.

**Cost.** If the other peers' public ports are down too, ledger time stops without polls, even if the leader's own port works.

**Test.** `tests/replica/serving/test_public_probe.py`, which fails without the fix.
