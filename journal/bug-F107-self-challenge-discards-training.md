# F107: a self-challenge discards honest training (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** In a test of the ledger, a self-challenge costs 200, and undoes 20 later turns that are paid 2,000.

**Cause.** An overturn restores the turn's parent.

**Tried offline.** Subtracting only the backdoor's delta from the head, 20 honest turns later, on the tiny model with two triggers. The attack's success fell to 0.
The loss was 1.74 and 1.78, against 1.90 at the parent and 1.34 and 1.31 at the head. That keeps only a quarter of the gain, and needs a new kind of version, so it was not built.

**Next to try.** A deposit that covers the rewards of one window, at the price of a higher barrier for every contributor.

**Test.** `tests/ledger/test_overturned_descendants.py::test_self_challenge_costs_at_least_the_pay_of_the_discarded_turns` is expected to fail.
