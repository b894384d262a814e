# F273: being cut off with a minority was free only at the partition's start

**Found by** a model-run comparison of the documented promises.

**Symptom.** A follower loses the leader. Over a lease later, a holder loses the majority too, and still reaches that follower. She paid for a dropout.

**Cause.** The leader receives exactly the same from a dead follower and a holder who vanished. Only the follower knows better.

**Fix.** A replica without a leader records each signed poll of a device that has a turn or weights. Two leases after it has a leader again, it signs `refund_fee` for each, with
the poll's `seen_time_ms` and a lower bound on its ledger time. The ledger returns the fee of that account's unsubmitted turn at `seen_time_ms`, unless the poll came over a lease after its end.
With stock contributors on real processes, the turn paid 50, and got it back after the partition.

**Failed first.** Excusing every silent turn while any follower is silent. For as long as one replica is down, every holder could then stall for free
(`test_dead_followers_excuse_neither_a_later_dropout_nor_a_stall`). A dead replica signs nothing, so the refund does not have that effect.

**Found in the fix.** An independent, model-run attempt to break it found two faults of the first version, which recorded the poll's `turn_id` and the replica's last index.
Polls just before a follower's return refunded three earlier stalls (F449, `late_poll_refunds_staller`). And a device that was cut off just before its assignment names no turn, so it kept its fee
(F450, `turn_assigned_during_partition_pays`). The times above replace both fields. The bound is lower by as long as ledger time stood still since the poll, so it never denies an honest refund.

A second attempt found two more triggers, which are fixed too.
- After an outage of the majority, that bound refunded three stalls from before it (`outage_refunds_earlier_stalls`). The replica now also records its own ledger time at the poll, and signs the higher bound.
  A stall that closed within a lease of its last applied entry can still be refunded. The test is `tests/replica/test_poll_arrivals.py`.
- A follower whose own connections were blocked still heard the leader, and recorded nothing (`one_way_partition_keeps_fee`). It now counts as cut off, and forwards no poll, while it has no connection to the leader.

**Cost.** A request and an event of rules version 3. A closed turn's `forfeited` can fall to 0 later, and `contribute` still counts that turn as a loss.
While a replica is cut off from its peers but not from clients, a staller who polls it is refunded too, if that replica rejoins without a restart.
By reading, so is a turn without a submission that ends within a lease before the replica's return, or within two leases after any election in which its account polled a follower.
Narrower limits would deny honest refunds.

**Restarts.** The record was in memory, so the fee stood if the follower restarted first, and a restarted follower recorded nothing until it had caught up.
The record is now a file, written within 0.25 s of a change, and a recovering replica records too. After a restart, only the time of the last applied entry bounds a poll's arrival.
That can refund an earlier stall of the same partition, which a timely poll would have refunded as well. A staller who polls a recovering replica is now refunded too.
`test_fee_returns_after_restarts_of_the_follower` fails without the change.

**Still open.** The fee stands if the follower never returns.

**Tests.** `tests/end_to_end/test_cut_off_follower.py` fails without the record, or with the first version, and shows that a dropout in the same partition still pays, despite a late poll. `tests/ledger/test_refunds.py` covers the rule.
`scheduling/test_fee_attribution.py::test_holder_who_joins_a_minority_after_a_lease_pays_nothing` has a follower that never returns, and is expected to fail.
