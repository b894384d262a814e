# F810: after a long partition, the ledger refuses the refund that a follower signs

**Found by** an independent, model-run test of the core (the reproduction `clock_drift_denies_signed_refund`; promise T14).

**Symptom.** A follower had been cut off for 99 s when an honest holder reached only it. It never returned, and her fee of 67 stood. After 8 s of partition, the fee was refunded. The follower's return refunds it too.

**Cause.** The follower signs an [upper bound](bug-F645-signed-refund-of-old-stalls.md) on the ledger time as `min_arrival_ms`. Ordinary commits had stopped ledger time for 6.1 s in total, so that bound was over a lease after the turn's end.

**Open.** No fix was tried, for lack of time. A lower bound would refund old stalls again, as in F645. Subtracting a fraction of the partition's duration is left to try, and would refund some stalls too.

**Test.** `test_signed_refund_is_valid_after_a_long_partition` in `tests/replica/test_poll_arrivals.py` is expected to fail with drift, and passes without.
