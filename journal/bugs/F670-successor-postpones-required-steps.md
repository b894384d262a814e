# F670: a successor postponed its required steps, and paid when its predecessors left

**Found by** an independent, model-run attempt to break the fixes of the client (promises T8 and B16).

**How it showed.** With turns of 180 s, a device needed 35 s for the task's `min_example_count`. As the third turn, it ran no step. Both predecessors withdrew, its deadline was 32.5 s away, and it paid 10.

**Cause.** A successor runs scarce steps last, because each rebase shrinks earlier ones. Its announced latency assumes that the required steps precede the promotion, and after failures the ledger allows only that latency and a lease.

**Fix.** A successor runs required steps at once, until the rest fit half of a lease, or of the slack if that is shorter. In the same case, the turn was accepted.

**Cost.** With a small collection on a slow machine, rebases shrink those steps, so the turn adds less. That was not measured.

**Test.** `test_successor_postpones_only_required_steps_that_fit_the_shortest_slack` in `tests/contributor/test_shortest_turn.py`.

**Removed tests.** Commit 8a2cf253 ("Test the contributor under slots") removed
`test_successor_postpones_only_required_steps_that_fit_the_shortest_slack`.
