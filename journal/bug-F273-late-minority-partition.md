# F273: being cut off with a minority was free only at the partition's start

**Found by** a model-run comparison of the documented promises.

**Symptom.** A follower loses the leader. Over a lease later, a holder loses the majority too, and still reaches that follower. She paid for a dropout.

**Cause.** The leader receives exactly the same from a dead follower and a holder who vanished. Only the follower knows better.

**Fix.** A replica without a leader records each signed heartbeat that names a turn. One lease after it has a leader again, it signs `refund_fee` for each.
The ledger returns the fee if that account's turn closed without a submission, after the last entry that the replica had applied.
With stock contributors on real processes, the turn paid 50, and got it back after the partition.

**Failed first.** Excusing every silent turn while any follower is silent. For as long as one replica is down, every holder could then stall for free
(`test_dead_followers_excuse_neither_a_later_dropout_nor_a_stall`). A dead replica signs nothing, so the refund does not have that effect.

**Cost.** A request and an event of rules version 3. A closed turn's `forfeited` can fall to 0 later, and `contribute` still counts that turn as a loss.
While a replica is cut off from its peers but not from clients, a staller who polls it is refunded too, if that replica rejoins without a restart.

**Still open.** The record is in memory, so the fee stands if the follower restarts first. If it never returns, no fix is possible: the rest of the network has the inputs of a dead follower and a dropout.

**Tests.** `tests/end_to_end/test_cut_off_follower.py` fails without the record, and shows that a dropout in the same partition still pays. `tests/ledger/test_refunds.py` covers the rule.
`scheduling/test_fee_attribution.py::test_holder_who_joins_a_minority_after_a_lease_pays_nothing` has a follower that never returns, and is expected to fail.
