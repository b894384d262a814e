# F39: repeated short outages made honest holders pay

**Found by** the project's own fault runs, and shown on real processes by an independent, model-run test of the record of clients' requests.

**Symptom.** Outages of 1 s on all public links, with a lease of 6 s, cost honest turns 100 each.

**Cause.** Only a single gap of half a lease was a fault.

**Fix.** The leader adds up, for each turn, the time by which round trips of all devices were late, if each was over 300 ms late. An eighth of the slack
is a network fault. While the holder is overdue, polls are held for 200 ms, so any connected device answers that often.

**Rejected.**

- Adding up the gaps without shorter holds. A new version releases all held polls together, so healthy gaps of 1.5 s are longer than these outages.
- Adding up the holder's own gaps, or those of a majority of devices. One account, or one group, could produce them.
- Timing each acknowledgment. A hold that is nearly a multiple of the outages' period hides them.
- Short holds at all times. Every called device would poll five times a second for ever.

A tolerance of 250 ms was tried first. Three stalling tests, whose devices poll every 500 ms, then saw stalls excused.

**Cost.** While a holder is overdue, each called or assigned device polls up to five times a second. If no called device polls again within 300 ms of a reply,
as with only very distant ones, a stall is free. Outages of up to 0.5 s count as latency. Before `due_ms`, so do those shorter than a normal hold.

**Test.** `scheduling/test_outages.py::test_short_outages_add_up_unless_one_device_stays_connected` fails without the fix. It also shows that a
holder and six accomplices pay in full while one other device is connected.

## Found in the fix

An independent, model-run attempt to break it showed that a constant round-trip time of 250 ms at the only honest device counted as outages, so a stall was free. The expected time now includes the account's
lowest latency. That is capped at 300 ms, because an account can feign latency: by that and by delaying acknowledgments it can hide outages of about a second, and a stall is still free if every honest device is over about 0.5 s away.
`scheduling/test_outages.py::test_constant_latency_is_no_outage` fails without that.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_short_outages_add_up_unless_one_device_stays_connected`, `test_constant_latency_is_no_outage`.
