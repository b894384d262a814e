# F835: `network set` made a practice turn overlap a real turn

**Found by** an independent, model-run test of the client fixes (promises T8 and O11).

**How it showed.** The operator raised `max_version`. A ready, slow device got a turn, withdrew out of time, and paid a fee.

**Cause.** Since the fix of F822, new terms start a practice turn. It started while the leader still had the device's weights hash, or had already proposed its assignment.

**Fix.** The preparation waits for the reply to a poll without a weights hash, in which the new field `is_assigning` is false.
If a turn arrives instead, it repeats neither the practice turn nor the uplink probe.

**Cost.** One field, and one round trip before that practice turn. A leader of an earlier release does not report an uncommitted assignment.

**Tests.** `tests/contributor/test_practice_during_assignment.py`.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed `test_practice_during_assignment.py`.
