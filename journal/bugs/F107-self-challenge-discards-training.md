# F107: a self-challenge discards honest training (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** In a test of the ledger, a self-challenge costs 200, and undoes 20 later turns that are paid 2,000.

**Cause.** An overturn restores the turn's parent.

**No charge can fix it.** The challenger can be a second account, which looks like an honest watcher, and so cannot be charged. The author can withdraw everything except the deposit.
So the attack costs at most one deposit, or 400 even without an award. In the test, the author owns 1,000 in all. Four remedies remain:

| Remedy | Result |
|---|---|
| A deposit of twice a window's rewards | 4,000 instead of 400 with the defaults, for every newcomer |
| At most two versions in a window | A tenth of the chain's rate |
| No restore once the later pay exceeds the author's loss | A proven backdoor with a public trigger stays in the model, which is worse |
| Subtracting only the overturned delta | Measured below |

**Tried offline, twice.** On the tiny image model, a backdoor was followed by 20 honest turns, and then undone. The table has four seeds per row. Recovery means a loss within 2% of the earlier head's.

| Honest turns before the backdoor | Loss at the parent | At the head | After the subtraction | Turns to recover from it | From a restore |
|---|---|---|---|---|---|
| 10 | 1.94 | 1.36 to 1.43 | 1.89 to 2.00 | 2 to 5 | 16 to 21 |
| 60 | 1.06 | 0.86 to 0.92 | 1.33 to 1.43 | 1 to 10 | 12 to 23 |

The attack's success was 0 after every subtraction. It loses about a quarter as many turns as a restore, but in 6 of 8 runs still more than the two that the test allows.
On the later model it also publishes a version whose loss is far above the parent's, and which no gate has checked. It was not built into the network: it needs a kind of version
that released clients, replicas' rebuilds, archives and the exported mean do not know.

**Test.** `tests/ledger/test_overturned_descendants.py::test_self_challenge_costs_at_least_the_pay_of_the_discarded_turns` is expected to fail.

**Removed tests.** Commit 56d7cf99 ("Test the rules of steering and undoing") removed
`test_self_challenge_costs_at_least_the_pay_of_the_discarded_turns`.
