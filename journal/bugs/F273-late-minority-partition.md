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
The record is now a file, written within 0.25 s of a change, and a recovering replica records too. After a restart, [an estimate](F646-recorded-poll-of-the-future.md) dates each poll.
A staller who polls a replica during a long recovery is now refunded too, for the turn of that time.
`test_fee_returns_after_a_restart_of_the_follower` fails without the change.

**A follower that never returns.** This was thought impossible to fix, because the rest of the network has the inputs of a dead follower and a dropout. But the holder has one more: the follower's answer.
It now carries the signed `refund_fee` in the header `Mirelay-Refund`, and `contribute` submits that before it prints a receipt with a fee for time.
The request's time is that of the leader's priority token, which the poll must carry. With `seen_time_ms`, an account could collect refunds for all its future stalls in one election.
With a stock contributor and a follower that was killed for good, the turn paid 10 and got it back, and the first receipt already said so.

That costs a token in each poll of a called device, and its verification. It also widens the staller's gain: a poll of a cut-off replica now excuses its turn however late that ends,
or a turn assigned within a lease of the token. A replica that stays cut off from its peers, but not from clients, makes stalls free until the operator stops or replaces it.

**Refusing instead of forwarding.** A review suspected that a follower without a connection to its leader harms holders when that link only reconnects or is slow.
Two stock contributors reached only that follower, for 40 s in each case: its connections were reset every 1 or 0.3 s, delayed by 0.15 or 0.4 s for each read, delayed and reset,
or refused for new connections. No turn paid a fee for time or was voided, and each case accepted 2 to 9 versions, against 4 without a fault, on a busy machine. Three leader changes cost no turn either.

**Still open.** The fee stands if a follower that has not served since its start receives the poll, and restarts again. It also stands if the follower never returns with its disk, and the holder submits no refund: her client is of an earlier release or exits first, the operator has replaced the follower by then,
or the follower [could not estimate the ledger time](F645-signed-refund-of-old-stalls.md).

**Tests.** `tests/end_to_end/test_cut_off_follower.py` fails without the record, or with the first version, and shows that a dropout in the same partition still pays, despite a late poll. Its two tests of the client's refund fail without the header.
`tests/ledger/test_refunds.py` covers the rule.
`scheduling/test_fee_attribution.py::test_holder_who_joins_a_minority_after_a_lease_pays_nothing` has a follower that never returns and a client that submits no refund, and is expected to fail.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_dead_followers_excuse_neither_a_later_dropout_nor_a_stall`, `test_poll_arrivals.py`, `test_refunds.py`,
`test_holder_who_joins_a_minority_after_a_lease_pays_nothing`. Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_fee_returns_after_a_restart_of_the_follower`.
