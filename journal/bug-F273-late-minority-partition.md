# F273, open: being cut off with a minority is free only at the partition's start

**Found by** a model-run comparison of the documented promises.

**Symptom.** A follower loses the leader. Over a lease later, a holder loses the majority too, and still reaches that follower. She pays for a dropout.

**Cause.** The leader receives exactly the same from a dead follower and a holder who vanished.

**Attempt.** I excused every silent turn while any follower is silent. `test_dead_followers_excuse_neither_a_later_dropout_nor_a_stall` then failed: for as long as one replica is
down, every holder could stall for free by pausing its polls for half a lease. So no rule on the leader's evidence satisfies both. A fix needs the follower's record of her
polls after the partition, and a ledger command that refunds a settled fee. That was not built.

**Test.** `scheduling/test_fee_attribution.py::test_holder_who_joins_a_minority_after_a_lease_pays_nothing` is expected to fail. A fix must add that record to it.
