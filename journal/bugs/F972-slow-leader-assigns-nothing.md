# F972: a slow leader assigned no turn to an empty pipeline

**Found by** an independent, model-run test of the core (promises B22, C17 and K29). The fix of [F42](F42-stop-during-outage.md) caused it.

**Symptom.** The links of whichever replica led had a round trip of 0.4 s, and contributors added 0.2 s. Once the pipeline was empty, three ready devices got no turn in 40 s,
while `network status` said that the chain was advancing.

**Cause.** A slow leader records a disruption every 500 ms, to excuse its turns. An assignment needed a poll that acknowledges a reply from after the last disruption, which a longer round trip never does.

**Fix.** A slow leader still excuses turns, but only a fault that can hide a device's exit requires a newer poll. The same case then had 9 turns in 40 s.

**Cost.** A device that is killed under a slow leader can get a turn within two heartbeat intervals, as under any other.

**Test.** `test_slow_leader_accepts_polls_with_a_long_round_trip_for_assignments` in `tests/replica/test_handover.py`.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_slow_leader_accepts_polls_with_a_long_round_trip_for_assignments`.
