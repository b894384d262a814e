# F2200: a committed command reported only "No majority"

**Found by** a lead of an independent, model-run test.

**Symptom.** Two of three replicas were killed just after the client had its receipt. The error was "No majority of the 3 replicas answered with a leader", the same as for a request that was never sent.
A timeout of the request did not always mention its outcome either. `network set` could also fail in the step after its commit, without naming that commit.

**Cause.** The client asks a majority for revocations both before and after a request, and both checks had one message.

**Fix.** Once `submit_signed` has begun to send, each `NetworkUnavailableError` says that the outcome is unknown. It cannot say more, because an unconfirmed receipt may be from a revoked server.
A `network` command that loses the network after a confirmed request of its `Operator` names that request's index.

**Cost.** The outcome is also called unknown if every connection was refused.

**Test.** `tests/end_to_end/test_unknown_outcomes.py`.
