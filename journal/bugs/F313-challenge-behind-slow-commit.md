# F313: a timely challenge behind a slow commit was refused

**Found by** an independent, model-run test of the core, with the reproduction `challenge_behind_slow_commit_is_refused`.

**Symptom.** A challenge reached the leader 0.6 s before the window's end, waited for a submission's commit, and got `window_closed`.

**Cause.** A request has the time of its entry. Only submissions stopped the clock while they waited. A challenge also waits behind
its signer's uncommitted request, and behind a crowd's registrations.

**Fix.** While a challenge that arrived in time is queued, ledger time stays 1 ms before that window's end. A challenge that arrives
during the stop does not extend it. Stopping at the arrival, as for submissions, was rejected: every challenge would then delay all deadlines.

**Cost.** All deadlines can move by the time that the queue needs. A challenge that is still queued when the leader fails must be
sent again, and gets the time of that attempt.

**Test.** `replica/test_windows.py::test_timely_challenge_that_waits_in_the_queue_is_opened`. It fails for all three causes without the fix.
