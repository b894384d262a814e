# F275: a device that was too slow got a turn in an empty pipeline

**Found by** a model-run comparison of the documented promises: such a device was said to wait instead of paying.

**Cause.** An empty pipeline admits any latency, but its deadline is one interval plus the slack.

**Fix.** The device does not finish its preparation, and so announces no weights, while its start-up, first step, encoding and smallest upload exceed that time.
It measures again at once, because the first measurement includes imports, and then every turn duration, against one replica after the other. A late holder also
used to upload for a quarter of an interval, even with less time left. It now sends only what fits before the deadline, down to the minimum share.

**Rejected.** A limit at the leader. The reported latency includes downloads, which a turn in an empty pipeline does not need, so it would exclude slow links that
can finish. A longer deadline would let a staller choose its own.

**Cost.** Such a device runs two practice steps for each turn duration while it waits. Older clients still pay.

**Tests.** `contributor/test_slow_device.py`. Both fail without the fix.
