# F1842: followers did not forward two routes

**Found by** an independent, model-run stress test.

**Symptom.** `/v1/scheduler` and `/v1/queue/ID` answered `not_leader` to a client that named the leader as unreachable, although the protocol marks
them as forwarded.

**Cause.** Their handlers never asked the forwarder.

**Fix.** Both are forwarded, within a limit of their own, so that unsigned reads cannot displace a member's requests.

**Cost.** None.

**Test.** `test_follower_forwards_only_on_request_and_within_the_limits` in `tests/replica/test_forwarding.py`.
