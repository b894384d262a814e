# F209: four operator commands reported success from a stale replica

**Found by** an independent, model-run test of the operator's tools (promises O11 to O13, and O22).

**How it showed.** Through a replica that was cut off, `payouts` said "Nothing is due" with 777 credits due, `set-recipe` and `rotate-secret` skipped their
commits, and `mirror archive --check-all` checked no version.

**Cause, fix and cost.** Those of [F49](F49-success-on-a-minority.md): all four read through `Operator.connect`.

**Test.** `test_commands_fail_on_a_minority` in `tests/end_to_end/test_outdated_views.py`.
