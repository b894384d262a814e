# F55: a charged turn got no receipt

**Found by** an independent, model-run test of the client (promises K4 and T33).

**How it showed.** A link failed just before the reply with the assignment. The turn expired for 62 credits without a receipt, and `--once` took another.

**Cause.** Only turns that a poll's reply had shown were reported.

**Fix.** Before each ticket and each receipt, the client compares the account's turn ids with those that it knows, and reports the others first.
After `account_in_use` it starts from a new list, because those turns belong to another machine.

**Cost.** Two more reads for each turn. An unseen turn that is voided gets its next ticket from the ledger, so its receipt comes only with the next turn's.

**Test.** `test_turn_that_no_reply_showed_gets_its_receipt` in `tests/contributor/test_first_ticket.py`.

**An independent, model-run attempt to break the fix** found that after `account_in_use` the new list was read too late. It is now read before the device is ready.
It also found that a laptop which had slept reported another machine's turn. A turn now counts only if this process has been ready, and nobody submitted it.
