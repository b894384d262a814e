# F327: `withdraw all` used an outdated balance

**Found by** an independent, model-run test of the clients (promise K12).

**How it showed.** With one follower cut off, 3 of 16 commands withdrew 1,000 of 6,000 credits, with exit code 0.

**Cause, fix and cost.** Those of [F49](F49-success-on-a-minority.md).

**Test.** `test_commands_fail_on_a_minority` in `tests/end_to_end/test_outdated_views.py`.
