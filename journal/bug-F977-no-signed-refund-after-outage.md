# F977: a holder got no signed refund after an outage (open)

**Found by** CI at 30ddbfb. The same test had passed in two earlier full runs since the fix of [F811](bug-F811-cut-off-follower-slows-chain.md), which changed it.

**Symptom.** The holder reached only a cut-off follower. Its poll timed out after 90 s, and it had no signed refund for its turn.

**Cause.** Unknown. It may be a race in the product or in the test.

**Fix.** None was tried, for lack of time.

**Test.** The case with an outage of `test_client_claims_the_fee_if_the_follower_never_returns` in `tests/end_to_end/test_cut_off_follower.py`. Its timeouts are a non-strict expected failure. Its assertions still must pass.
