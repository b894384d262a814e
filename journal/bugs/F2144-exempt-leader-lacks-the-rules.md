# F2144: `activate-rules --except` of the leader left a ledger that no release could start

**Found by** an independent, model-run check of a record of clients' requests, at 922eb0e7.

**Symptom.** Two of three replicas were upgraded, and the operator named the third with `--except`, as the refusal advises. It led with 0.4.0,
committed rules 5, and went on deciding entries with the code of rules 4. After the next `undo` or `revert`, every replica of either release exited at
that entry.

**Cause.** A follower checks an entry's rules when it applies it, but a leader trusts its own. The exemption skipped the only check of the leader's
release.

**Fix.** A leader never exempts itself. Since a leader of 0.4.0 still does, the command refuses to exempt replicas while one of an earlier release
answers, or while none that answers leads.

**Limit.** An old replica that the operator cannot reach would have to win an election between that check and the request. A ledger that already has
such an entry needs a backup from before it.

**Cost.** An exempt replica must be stopped first. It would have exited at the activation anyway.

**Test.** `replica/test_upgrades.py::test_activation_never_exempts_a_leader_that_lacks_the_rules`
