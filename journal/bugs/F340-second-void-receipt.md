# F340: a second void's receipt announced a priority ticket

**Found by** an independent, model-run test of the clients (promises T17 and T33).

**How it showed.** After two reverts, the receipt announced priority, and the account waited.

**Cause.** The ledger marks every void's ticket, and only the scheduler ignores the second in a row.

**Fix.** A replica's receipt looks at the account's previous turn. A first attempt only appended the rule to the old sentence, which stayed false.
`contribute` has only the turn's record, so it states the rule.

**Cost.** One more record is read for each receipt.

**Test.** `tests/scheduling/test_void_receipts.py`.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_void_receipts.py`.
