# F950: one account's refunds used up the quota of all others

**Found by** a model-run audit of a lead about quotas (promise T14).

**Symptom.** A follower was cut off. In each of six stalls, an account collected 150 signed refunds from it, and submitted them at once. Two refunds of an honest holder then got `rate_limited`.
With one refund of one stall, both of hers were accepted.

**Cause.** The quota of ledger writes belonged to a request's signer, which for `refund_fee` is the replica. So all accounts shared 64 refunds and one more a minute, and no turn renewed that.
Copies that arrived before the first had committed were charged too. By reading, the limit on forwarded requests had the same mistake.

**Fix.** Each account has a quota for its refunds, which each of its turns renews. It is separate from the account's other writes, because a returning replica sends its refunds in order, and waits for one that is limited.
A forwarded refund counts for the refunded account, if a replica has signed it. On real processes, the same flood then limited only its sender, and both honest refunds were accepted.

**Cost.** None measured. By reading, an account that exhausts its own quota can delay a returning replica's other refunds by a minute.

**Tests.** `test_refunds_use_a_quota_of_the_refunded_account` and the next test in `tests/replica/serving/test_quota_routes.py` fail without the fix.

**A related suspicion was refuted.** A reproduction that delays every fsync of a single replica by 16 s ended with a timeout in 1 of 16 runs under load. Its last request had met a second delayed fsync, that of the write counter.
A single replica keeps that counter on its disk, and must write it before it answers, so it answers nothing during that fsync. With 3 s more of requests, 3 of 3 runs timed out, and none did if only the log's fsync was delayed.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_refunds_use_a_quota_of_the_refunded_account`.
