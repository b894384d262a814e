# F31: `network status` called a stuck follower `current`

**Found by** two independent, model-run tests, of disks and of the record of clients' requests, with the reproductions
`stuck_follower_is_reported_current` and `lagging_follower_counts_as_current`.

**Symptom.** A follower with a frozen disk, or a link of 2 kB/s, was `current`, and the command exited with 0. The manual
allows stopping another replica then, which stopped the ledger.

**Cause.** `current` meant that the process had caught up once.

**Fix.** `LagMonitor` times one index after another. A replica that needs more than 5 s to store and apply one is
`catching_up`, until it reaches one in time. The target is the leader's commit index, because a follower's own stops at the end
of its log. A follower cannot see that messages reach it late, or that its replies are lost. So the leader also times its
followers' acknowledgments, and `network status` applies its `lagging_peer_ids`, and prints the warning `replica_lagging`.

The explanation of a stopped ledger had the same mistake: a leader and a majority that included `catching_up` replicas counted
as committing. It requires a `current` majority.

**Rejected.** Clearing `is_serving`: reads may lag, and clients would lose a replica. A limit on the number of missing
entries: a healthy follower is many behind under load, and a stuck one only a few on a quiet ledger.

**Cost and limits.** `ReplicaStatus` has one more field. While a transfer takes more than 5 s, healthy followers are
`catching_up` too. A disk that freezes on an idle ledger is noticed only 5 s after the next entry.

**Tests.** `tests/replica/test_lag_monitor.py` and `tests/operator/test_health.py`. In
`tests/end_to_end/test_lagging_follower.py`, a replica process cannot store segments.
