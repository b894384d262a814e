# F54: a refused turn's receipt announced a refund and a reward

**Found by** an independent, model-run test of the client (promise T33).

**How it showed.** The receipt promised "the locked deposit of 400 and a reward"; the ledger refunded 390.

**Cause.** Every open turn was described as payable.

**Fix.** A refused turn's receipt has reward 0, and is released after the second test. A replica also fills in the fee.
`contribute` has only the turn's record, so its text says "less a fee".

**Cost.** None.

**Test.** `tests/ledger/test_refused_receipt.py`.

**Removed tests.** Commit dc317415 ("Test slots' rules, deferrals and the transition table in the ledger") removed `test_refused_receipt.py`. A
refusal now closes the turn, and `ledger/test_receipts.py::test_receipt_of_a_deferred_turn_announces_the_whole_deposit_and_its_time` covers the case
that stays open.
