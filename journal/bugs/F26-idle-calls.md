# F26: idle devices filled the call list

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** 200 accounts polled without the head, and left and joined the queue just before their calls timed out. A ready
contributor got 4 turns in 120 s, and the group was never deferred.

**Cause.** Nobody was drawn once 128 calls existed, even if all were skipped. A cancelled ticket ended its call without a failure.

**Fix.**
- Beyond 128 calls, each skipped call is still replaced by one other. So 2K + 1 calls are always available to other devices.
- Any call that ends without an assignment counts as one failure. Counting only skipped calls would let a group leave after
  less than an interval.
- If the 256 senior tickets have no candidate, the draw grows by the number of skipped calls. Otherwise 256 idle devices had the same effect.
- A requeued ticket does not restart the time for which a slot has been free. Calls that time out one after another would have
  kept the others from being skipped.

**Rejected.** Replacing the oldest skipped call. When a network starts, all 128 calls may be honest, slow downloads, and the
oldest is the nearest to completion.

**Cost.** While no called device is ready, the number of downloads grows beyond 128 by 2K + 1 in each interval, until the calls
time out. Running `mirelay withdraw --leave-queue` while called counts like going offline. A group can still waste two calls for each ticket.

**Tests.** `tests/scheduling/test_idle_calls.py`; five of six fail without the fix. In the reproduction `idle_calls_fill_call_list`
the contributor got 45 turns, with a longest gap of 5.6 s. Beside 100 idle devices it got 50.

## Found in the fix

An independent, model-run attempt to break it showed that the delay still grew with the group, which had 600 accounts. While the pipeline is empty and 64 calls are skipped, recent authors are now called without a draw.
`test_large_idle_group_does_not_delay_a_ready_device` fails without that. It is expected to fail for a newcomer: a stock device announces the head only once it is called, so it looks like the group.

## The newcomer, open

Until a device has been called for one download's duration D, nothing tells it from an idle one. So with N idle devices and at most C calls at a time, any rule makes a newcomer wait about N D / 2C on average.
A wait that is independent of N needs calls in proportion to N. That was built: while the pipeline was empty, calls kept doubling beyond 128. On the real scheduler, in virtual time:

| Case | Current rule | Doubling |
|---|---|---|
| Newcomer behind 600 or 2,000 idle devices | Over 60 intervals | 8 or 14 intervals |
| Processor time of one scheduler step, with 2,000 | 3.4 ms | 20.7 ms |
| First turn of 2,000 honest devices that share 600, 500 or 400 Mbit/s for 800 MB each | 441, 864 or 1,872 s | None in 2,241 s |
| The same with 1,000 Mbit/s | 99 s | 99 s |

It keeps an honest network with modest links from starting, and lets a group fill the leader's step of 20 ms, so it was not kept. Calling devices that claim the head would pass the test, and help no stock newcomer.

The delay is finite. In the open test's setting, the newcomer behind 600 idle devices got its turn after 34, 50 and 55 intervals on three seeds. The same 600 tickets would take 600 intervals for one honest turn each.
A waiting device could download the head without a call, and then be called for holding it. That was not built: every waiting laptop would download the model whenever the chain is idle.
