# F35: the first `contribute` locked more than it announced

**Found by** an independent, model-run test of the client (promise T10).

**How it showed.** The notice named 400 credits, the operator raised the deposit during the indexing, and the turn locked 8,000.

**Cause.** The notice and the agreement each read the deposit.

**Fix.** The announced amount is the default limit of the first ticket.

**Cost.** None.

**Test.** `test_deposit_raised_after_its_announcement_needs_agreement` in `tests/contributor/test_first_ticket.py`.
