# F214: raising `lease_ms` voided open turns

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `network set` raised `lease_ms` from 1,200, an honest open turn was voided.

**Cause.** The leader held polls for a quarter of the new lease, while the turn kept its old one.

**Fix.** A poll is held for at most a quarter of the shortest lease of any pending turn. Using only the member's own terms would not do: silence is judged by that
shortest lease, so longer holds of the other devices would have let the member simulate an outage alone.

**Cost.** Called devices keep the old poll rate until those turns end.

**Test.** `scheduling/test_outages.py::test_open_turn_keeps_its_heartbeat_interval_when_the_lease_is_raised`, which fails without the fix.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_open_turn_keeps_its_heartbeat_interval_when_the_lease_is_raised`.
