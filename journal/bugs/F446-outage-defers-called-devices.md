# F446: outages deferred honest accounts

**Found by** an independent, model-run test of the core, by reading. It was shown in a test of the scheduler, and not on real processes.

**Symptom.** A called device that went offline after an outage got a failure. After two, its account missed three rounds of the queue.

**Cause.** Turns were excused by a network fault, and calls were not.

**Fix.** Going offline is no failure if the replicas have measured a fault since the device's last poll: a lost quorum, a stalled commit, or failing probes.

**Rejected.** Also excusing a period without round trips. A group with all senior tickets has every call, so it could cause that period, and would never be deferred ([F26](F26-idle-calls.md)).
An outage that no probe detects therefore still counts, for the reason of [F278](F278-partial-outage.md).

**Test.** `tests/scheduling/test_outages.py::test_outages_do_not_count_as_failures_of_called_devices`, which fails without the fix.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_outages_do_not_count_as_failures_of_called_devices`.
