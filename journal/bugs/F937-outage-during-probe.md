# F937: a restart during the uplink probe shrank the next turn

**Found by** a developer, in the runs for [F936](F936-stale-ledger-time.md) (promise T13).

**How it showed.** The only replica was killed during a called contributor's probe, and restarted 3 s later. After 3 of 3 restarts, her next turn sent 5 kB instead of 27 kB.

**Cause.** The three attempts of the probe took 1.5 s, so all fell into the outage, and the turn assumed the slowest supported uplink. A probe that failed after its first chunks was not repeated at all, although round trips dominate the rate of those.

**Fix.** A probe whose replica becomes unreachable is repeated, after a read that waits for the end of the outage. Then 0 of 3 turns were small.

**Cost.** One read before each repetition, and up to two more probes in a call on a link that drops them.

**Test.** `test_probe_is_repeated_after_an_outage` in `tests/contributor/test_readiness_faults.py`.

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed `test_probe_is_repeated_after_an_outage`.
