# F987: repetitions of an uplink probe discarded its valid rate

**Found by** an independent, model-run test of the fix of [F938](F938-pause-during-probe.md), which caused it (promise T13).

**How it showed.** The two replicas after the leader were down, and the uplink dropped to 25 kB/s. In some runs, a turn sent 5 kB instead of 27 kB.

**Cause.** The leader's probe counted as a stall. Both repetitions discarded its samples, and measured nothing, so the turn assumed the slowest supported uplink.

**Fix.** If no probe of a call is reliable, the last one with samples provides the rate. Samples from before the call are still discarded, because the link may have become slower.
In one rerun, none of 21 turns was small. The original case does not show in every run, but the test does.

**Cost.** None measured.

**Test.** `test_failed_repetitions_keep_only_the_rate_of_this_call` in `tests/contributor/test_readiness_faults.py`.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_failed_repetitions_keep_only_the_rate_of_this_call`.
