# F34: the stop after three losses allowed 32, or came too early

**Found by** an independent, model-run test of the client (promise K4).

**How it showed.** Runs paid 25 and 32 consecutive fees before "Stopping after 3". Another stopped after three losses with accepted turns between them.

**Cause.** Losses were counted in the order of settlements. An older turn's payment reset the count, an acceptance did not, and a
refusal counted only after its confirmation.

**Fix.** Outcomes are kept by turn id. A refusal counts at its verdict, once; an acceptance ends a series; a void is ignored.

**Cost.** None. The count starts again with each run, as before.

**Test.** `tests/contributor/test_loss_limit.py`. Its first case is the earlier test's sequence, which gave every turn the same id.
