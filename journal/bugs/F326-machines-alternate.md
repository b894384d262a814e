# F326: two machines of one account displaced each other in the queue

**Found by** an independent, model-run test of the clients (promise K7).

**How it showed.** The second said that it waited, and took over 2 s later.

**Cause.** A device was protected for one lease, but waiting devices poll less often.

**Fix.** It is protected until half a lease after its next poll is due, unless it has announced its stop.

**Cost.** After a crash in the queue, another machine waits for one more poll interval.

**Test.** `test_second_device_does_not_displace_one_that_waits_between_its_polls` in `tests/scheduling/test_presence.py`.
