# F938: a pause during the uplink probe shrinks the next turn (partly fixed)

**Found by** a developer, as a variant of [F937](F937-outage-during-probe.md) (promise T13).

**How it showed.** The only replica was paused for 3 s during a called contributor's probe. After 3 of 3 pauses, her next turn sent 6 to 7 kB instead of 27 kB. The gate can refuse such a segment, which costs 10.

**Cause.** The probe counts the pause as transfer time.

**Fix.** A probe is repeated if it took over 1 s, and its rate is below a quarter of the previous one. Then 0 of 3 turns were small.

**Still open.** A process's first probe has no previous rate, and a shorter pause or a smaller drop causes no repetition. Repeating every slow probe would lengthen each call on a slow link, and was not tried.

**Cost.** One more probe after a link has become over four times slower.

**Test.** `test_replica_that_pauses_during_the_probe_lowers_no_rate` in `tests/contributor/test_readiness_faults.py`. Its case without an earlier rate is expected to fail.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_replica_that_pauses_during_the_probe_lowers_no_rate`.
