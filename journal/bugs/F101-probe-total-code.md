# F101: the total of upload probes gave `rate_limited`

**Found by** an independent, model-run test of the HTTP layer (promise S18).

**How it showed.** Twelve addresses, each below its own limit, got `rate_limited`.

**Cause.** `RateLimit` had one error code, and this is its only use for a total.

**Fix.** It takes the code as a parameter. docs/limits.md lists the total and the probes' concurrency.

**Cost.** None.

**Test.** `test_total_of_upload_probes_gives_overloaded` in `tests/replica/serving/test_quota_routes.py`.
