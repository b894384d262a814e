# F448: called devices could take every held poll

**Found by** a model-run developer, by reading, after an idle group had reached 542 calls in the measurements of [F26](F26-idle-calls.md). It was shown on the route with a lowered limit.

**Symptom.** The heartbeats of a turn were answered with `overloaded`. They still renewed the lease, but gave the leader no round trip, so it could see an outage.

**Cause.** All accounts shared 256 held polls, of which 64 called accounts can take all. It is the mistake of [F27](F27-successors-block-upload.md).

**Fix.** The total does not apply to an account with a turn.

**Cost.** Up to four more held polls for each pending turn.

**Test.** `tests/replica/serving/test_quota_routes.py::test_exhausted_presence_polls_spare_a_turn`, which fails without the fix.

**Removed tests.** Commit 81908ab9 ("Apply the design review's names") removed `test_exhausted_presence_polls_spare_a_turn`.
