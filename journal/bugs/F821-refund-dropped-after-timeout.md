# F821: an outage of 10 s made `contribute` drop a fee refund

**Found by** a review of the fix of [F273](F273-late-minority-partition.md), and reproduced on real processes.

**How it showed.** A stock contributor reached only a cut-off follower, paid 10, and held that follower's signed refund. The follower was killed for good.
The leader was killed just after it had told her of the turn's end, and restarted 20 s later. The fee stood. With a restart after 1 s, it was refunded.

**Cause.** The client removed the refund before submitting it, and ignored a timeout after 10 s. Reads need no majority, so the receipt followed.

**Fix.** The submission has the client's own timeout, which is unlimited in `contribute`. A refund is removed only after its commit or a final refusal. The case now pays nothing.

**Cost.** The receipt of such a turn, and the end of `--once`, wait for a majority.

**Still open,** as part of F273. The refund is only in memory. By reading, a cold start before its submission also invalidates it, like every request that was signed earlier.

**Tests.** `tests/contributor/test_refunds.py`. Two of its three cases fail without the fix, and two if `contribute` submits no refund, which had no test.

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed `test_refunds.py`.
