# F42: a contributor who stopped during an outage got a turn afterwards

**Found by** an independent, model-run test of the record of clients' requests.

**Symptom.** A called contributor exited while the only replica was paused. She was assigned a turn 17 s later, and paid for its expiry.

**Cause.** A poll's age is measured in ledger time, which stood still. The disruption preceded the assignment, so it excused nothing.

**Fix.** An assignment needs a poll strictly after the start of the newest fault, which includes outages of the public ports. TCP can deliver a poll long after its
sender has exited, so a long poll must also acknowledge a reply from after that start.

**Rejected.** Voiding every turn whose member never polled. An account could then announce the head, go silent, and block a slot for free.

**Cost.** The first assignment after a fault or an election waits for one more poll, which is held for at most 200 ms.

**Test.** `scheduling/test_outages.py::test_device_that_stopped_during_an_outage_gets_no_turn`, which fails without the fix.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_device_that_stopped_during_an_outage_gets_no_turn`.
