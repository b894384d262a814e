# F1776: one account grew the ledger, and aborted requests the log, for free

**Found by** an independent, model-run stress test.

**Symptom.** An account that took and withdrew turns, and padded each payload with newlines, added 90 MB a minute. Each aborted request with `Expect:
100-continue` logged a traceback.

**Cause.** The ledger stores a payload as it was signed. `withdraw_turn` has no quota, and the quota of the others counted the payload before its
escapes. aiohttp answers `Expect` outside the middleware.

**Fix.** A payload may have three times the size of its compact encoding, which covers any escaping, plus 1 KiB. The quota counts the stored size. A
reset of a closing connection is no error.

**Cost.** A client that pads its JSON by more than that is refused with `request_too_large`. Each turn still renews the account's 64 KiB.

**Test.** `test_padded_request_does_not_enter_the_ledger` and `test_client_that_leaves_before_100_continue_logs_no_error` in
`tests/replica/serving/test_quota_routes.py`.
