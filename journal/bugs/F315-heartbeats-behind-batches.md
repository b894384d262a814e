# F315: a burst of registrations deposed the leader on a slow uplink

**Found by** an independent, model-run test of the core, with the reproduction `registrations_depose_leader_on_slow_link`.

**Symptom.** Five replicas with uplinks of 10 Mbit/s went through 8 terms during 4,000 registrations, in 33 s, without a fault.

**Cause.** Heartbeats shared one connection with up to 8 MiB of batches. Once those took more than 700 ms, check-quorum failed.

**Fix.** Each peer has a second connection. While at least 8 KiB of entries are in flight, the leader sends a copy of its
heartbeats there, marked `is_expedited`. Health reports use it too, because their round trip behind the batches would make
every busy leader look slow.

A batch counts as lost when the follower has answered a later request without it, which an expedited heartbeat would always
suggest. So the reply also names the newest request that was not expedited, and only that one causes a retransmission. A
follower of an older release does not name it, and gets no copies.

**Result.** No election in 4 of 4 runs, which took 21 to 24 s. At 4 Mbit/s, 1 of 4 runs had one election, whose cause is unknown.
Both connections share the link, so its losses and its queue still affect heartbeats.

**Rejected.** Sizing the window to the measured rate: one entry can have 1 MiB, which alone outlasts the election timeout.

**Cost.** Twice as many consensus connections, and a trailing field in two messages. A leader whose uplink is merely narrow
stays, and commits slowly, until [the commit timeout](F29-leader-without-commits.md) applies.

**Tests.** `tests/consensus/test_expedited_heartbeats.py`, which fails without the fix, and `tests/consensus/test_slow_link.py`.
