# F271: low bandwidth at every replica costs an honest holder a fee (open)

**Found by** reading the code during the fix of [F38](bug-F38-slow-leader-link.md#f271-open-low-bandwidth-at-every-replica), whose entry has the cause and what a fix needs.

**Test.** `tests/scheduling/test_fee_attribution.py::test_upload_that_every_replica_receives_slowly_costs_nothing`, an expected failure.
