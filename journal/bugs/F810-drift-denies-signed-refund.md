# F810: after a long partition, the ledger refuses the refund that a follower signs

**Found by** an independent, model-run test of the core (the reproduction `clock_drift_denies_signed_refund`; promise T14).

**Symptom.** A follower had been cut off for 99 s when an honest holder reached only it. It never returned, and her fee of 67 stood. After 8 s of partition, the fee was refunded. The follower's return refunds it too.

**Cause.** The follower signs an [upper bound](F645-signed-refund-of-old-stalls.md) on the ledger time as `min_arrival_ms`. Ordinary commits had stopped ledger time for 6.1 s in total, so that bound was over a lease after the turn's end.

**Rejected.** Any other function of the follower's own inputs. To the follower, a timely poll after 6 s of stops equals a staller's poll that is 6 s late, so a lower bound refunds old stalls as in F645.
A new field in the priority token would make replicas of earlier releases refuse reads during an upgrade.

**Fix.** The replicas share a clock that never stops (`replica/routes/shared_clock.py`). A reply to a called device has a `clock_token`, in which the leader signs that clock and the ledger time.
The follower adds the token's age to its ledger time. That is still an upper bound, so no choice of tokens refunds an older stall. The ledger's rules are unchanged.
Followers read the leader's clock once a second, so it survives a leader change. A leader adopts a follower's older clock, so it survives a restart too.

**Measured** on three replicas with stock contributors, one run each. The follower was killed for good after the fee.

| During the partition | Ledger time had stopped for | Before | After |
|---|---|---|---|
| About 65 s of ordinary commits | 8 s | The fee of 67 stood | 61 were refunded |
| Two leaders were killed and restarted | 10 s | The fee of 55 stood | 60 were refunded |

**Cost.** An optional field, a header and an internal route. One more signature in each reply to a called device, and one more request a second from each follower.

**Still open.** If all replicas of the majority restart together during the partition, their new clock is not comparable, and the old bound applies. So it does for a client that sends no `Mirelay-Clock`.
By reasoning, a follower whose monotonic clock runs 100 ppm faster than the leader's has an error of 3 s after eight hours of partition.

**Tests.** `test_signed_refund_is_valid_after_a_long_partition` in `tests/replica/test_poll_arrivals.py`, and the case with an outage of `test_client_claims_the_fee_if_the_follower_never_returns`, fail without the fix.
The first had supplied only the priority token, which no fix could satisfy beside F645. It now supplies both tokens of a real reply, with the same times. Its case of a restarted majority is expected to fail.
`test_late_poll_refunds_no_stall_of_a_long_partition` covers the staller.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_signed_refund_is_valid_after_a_long_partition`,
`test_poll_arrivals.py`, `test_late_poll_refunds_no_stall_of_a_long_partition`. Commit d3444513 ("Port the server tests to slots, and test competing
members") removed `test_client_claims_the_fee_if_the_follower_never_returns`.
