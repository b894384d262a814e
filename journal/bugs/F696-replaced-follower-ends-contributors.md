# F696: replacing a follower ended the contributors that it forwarded for

**Found by** an independent, model-run attempt to break the fix of [F692](F692-fenced-leader-keeps-leading.md) (the reproduction `replaced_follower_ends_contributors`).

**How it showed.** `contribute` withdrew from its turn, and exited with `member_replaced`, or with `unauthorized` before the replacement's commit.

**Cause.** The follower relayed the leader's refusal of the follower's own certificate, and neither code is retried.

**Fix.** The follower treats `member_replaced` as no answer. The refusal before the commit is `replica_recovering`, which clients retry.

**Cost.** None.

**Test.** `tests/replica/test_replaced_forwarder.py` and `tests/replica/test_uncommitted_revocation.py`.
