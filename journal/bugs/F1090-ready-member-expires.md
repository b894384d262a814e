# F1090: a member that had waited for its slot expired as not ready

**Problem.** A ready member waits without a time limit, but its timeout kept running. Readiness needs the head or its parent, and
the versions of queued members follow each other faster than an interval. So a member that had waited beyond `turn_timeout_ms`
lost its turn with `not_ready` as soon as it was two versions behind, in the middle of its download. That discarded its training
and counted toward a deferral. It cost no credit.

It was found by reading. A simulator schedule with slow audits and one slow download did not reach it in 48 seeds, and was not kept.
`tests/scheduling/test_slots.py::test_member_that_waited_beyond_the_timeout_gets_time_to_catch_up` fails without the fix.

| Option | Consequence |
|---|---|
| A member stays ready once it was | It gets a slot that it needs for its download, and delays the others |
| The timeout restarts whenever a member stops being ready | One that claims readiness only during others' gates never gets a slot, and never leaves |
| **It restarts the first time** | A member that falls behind again, a whole timeout later, still expires at once |
