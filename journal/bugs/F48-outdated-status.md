# F48: `status` and `statement` printed outdated values with exit code 0

**Found by** an independent, model-run check of clients' recorded requests (promise K16).

**How it showed.** A balance that had been outdated for 15 s was printed without a warning.

**Cause.** One replica's overview decided the exit code, and another replica supplied the values.

**Fix.** The overview is confirmed as in [F49](F49-success-on-a-minority.md), which also raises the index of every later read with that directory. `check`, `withdraw all`
and `join` without a voucher follow the same rule. `contribute` tries once and then continues, because a lease may be running.

**Cost.** A machine that reaches only a minority gets exit code 1, also if that minority is current.

**Tests.** `test_overview_comes_from_the_leader_and_raises_the_index_of_later_reads` in `tests/client/test_confirmed_reads.py`, and `test_commands_fail_on_a_minority` in `tests/end_to_end/test_outdated_views.py`.
