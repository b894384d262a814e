# F323: a failed upload probe made a sufficient link pay

**Found by** an independent, model-run test of the clients.

**Symptom.** The probe timed out. The turn sent all bytes over 10 kB/s, and expired for a fee of 100.

**Cause.** There was one attempt, and an unmeasured uplink was assumed to be the target home link.

**Fix.** Three attempts, on one replica after the other. If all fail, the turn assumes the slowest supported uplink.

**Rejected.** Taking no turn without a measurement. Anyone can exhaust the replicas' quota of probes, which would then stop the chain.

**Cost.** Such a turn trains for less time, and sends a fraction of the bytes.

**Test.** `contributor/test_readiness_faults.py::test_turn_after_failed_probes_assumes_the_slowest_uplink`, which fails without the fix.

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_turn_after_failed_probes_assumes_the_slowest_uplink`.
