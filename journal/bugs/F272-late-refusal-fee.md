# F272, open with no possible fix: an unconfirmed refusal can cost more than the minimum fee

**Found by** a model-run comparison of the documented promises. One page promised the minimum fee, and another up to 100 for a late submission.

**Cause.** The fee of a refused turn grows with its time beyond half of the slack, even if an honest slow link used that time.

**Attempt.** I charged every unconfirmed refusal 10. The late cases of `test_refused_turn_pays_for_lateness_beyond_half_of_the_slack` then paid 10 instead of 80 and 100.
A staller would submit harmless noise at the deadline, and save 90% of its fee. The ledger cannot tell that from an honest late turn, so the rule stays, and both pages state it.

**Why no rule can fix it.** A staller can run the stock client on a collection that the gate refuses, behind a throttled link. It then sends the same bytes at the same times as the honest
holder, so validators cannot tell them apart either. Stalling must cost more than the minimum fee. An allowance for accounts with earlier accepted turns would be an excuse that one contributor claims alone.

**Test.** `ledger/test_excused_fees.py::test_unconfirmed_refusal_of_a_late_turn_pays_the_minimum_fee` is expected to fail.

**Removed tests.** Commit dc317415 ("Test slots' rules, deferrals and the transition table in the ledger") removed
`test_refused_turn_pays_for_lateness_beyond_half_of_the_slack`. Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_unconfirmed_refusal_of_a_late_turn_pays_the_minimum_fee`.
