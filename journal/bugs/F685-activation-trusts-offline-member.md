# F685: `activate-rules` trusted the report of a member that had been downgraded

**Found by** an independent, model-run test of the operator's tools (the reproduction `activation_ignores_downgrade`).

**How it showed.** The only validator was upgraded, stopped, and started with 6b06b76 again. Before its first poll, the irreversible activation committed. The validator then exited.

**Cause.** The leader kept each member's newest report for its whole term.

**Fix.** A report counts for 4 s, as long as a silent validator counts as online. That applies to the other replicas too.

**Cost.** A member that is down needs `--except`, even if it reported earlier. A member that was stopped less than 4 s ago still counts, like one that is downgraded after the activation.

**Test.** `test_activation_ignores_the_report_of_an_offline_member` in `tests/replica/test_upgrades.py`.
`test_repeated_replica_replacement_revokes_the_lost_generations` polled once as a validator before its activation, and now keeps polling.
