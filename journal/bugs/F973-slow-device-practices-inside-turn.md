# F973: a slow device still ran its practice turn inside a real turn

**Found by** an independent, model-run test of the fix of [F835](F835-practice-inside-turn.md) (promises T8 and O11).

**Symptom.** After `network set max_version=...`, a device above `max_latency_ms` got a turn in an empty pipeline, ran out of time, and paid 10 or 67 credits.

**Cause.** Such a device measures again at each preparation, and F835 had guarded only the measurement for new terms.

**Fix.** Neither measurement runs once a turn is assigned. The device then submitted in the reproduction.

**Cost.** That turn is paced by the earlier measurement.

**Test.** `test_slow_device_practices_only_without_a_turn` in `tests/contributor/test_practice_during_assignment.py`.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_slow_device_practices_only_without_a_turn`, `test_practice_during_assignment.py`.
