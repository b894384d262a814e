# F107: self challenge discards training (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** A self-challenge discards a window of honest training for 200 credits.

**Cause.** An overturn restores the turn's parent.

**Test.** `tests/ledger/test_overturned_descendants.py::test_self_challenge_costs_at_least_the_pay_of_the_discarded_turns` is expected to fail.
