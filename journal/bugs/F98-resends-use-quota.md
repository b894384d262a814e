# F98: resends used up the write quota

**Found by** an independent, model-run test of the HTTP layer (promise C11).

**How it showed.** While an fsync stalled, the seventh resend of one request of 12 KiB got `rate_limited`, and the account could not queue for 464 s.

**Cause.** Only applied requests were exempt from the quota, not pending ones. A resent redemption likewise collided with its own slot.

**Fix.** A request whose id awaits its outcome is exempt. It adds nothing to the log.

**Cost.** None.

**Test.** `test_resending_a_pending_request_needs_no_quota` in `tests/replica/serving/test_quota_routes.py`.
