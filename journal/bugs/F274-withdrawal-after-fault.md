# F274: a withdrawal after a network fault cost a fee

**Found by** a model-run comparison of the documented promises: one page said that an outage costs no fee, and another that such a withdrawal costs 10.

**Cause.** Only the cause `out_of_time` was excused. A contributor who stopped because of the outage, or whose shortened turn failed the self-check, paid.

**Fix.** From rules version 3, every withdrawal of a disrupted turn voids it. That gives a staller nothing, because the expiry of the same turn was already free.
The old rule charged whoever released the slot early.

**Cost.** A rule change. Turns that were assigned under version 2 keep the fee.

**Test.** `ledger/test_excused_fees.py::test_withdrawal_after_a_network_fault_is_free_from_rules_3_on`, which fails without the fix.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_withdrawal_after_a_network_fault_is_free_from_rules_3_on`.
