# F641: a stall just before an outage was refunded

**Found by** an independent, model-run attempt to break the fix of [F273](F273-late-minority-partition.md). A developer reproduced it on real replicas.

**Symptom.** A turn paid its fee on a healthy network. A follower lost its leader within a lease, the account polled it, and the fee was returned.

**Cause.** A poll may arrive a lease after the turn's end, because a client needs time to try other replicas. That also covered turns that had ended before the fault.

**Fix.** `refund_fee` has `min_turn_id`. A replica without a leader sets it to the account's first turn that its own ledger does not show as ended: it had a leader until after the others.
A replica that still hears its leader applies entries while it is cut off, so it sets 0.

**Cost.** One field in a request of rules version 3. A turn whose end the replica had not applied yet, or that ends within a lease before a one-way partition, can still be refunded.

**Tests.** `tests/end_to_end/test_cut_off_follower.py::test_turn_that_closed_just_before_the_partition_keeps_its_fee` fails without the fix. `tests/ledger/test_refunds.py` has the rule.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_turn_that_closed_just_before_the_partition_keeps_its_fee`. Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_refunds.py`.
