# F1766: clients stopped at three free refusals

**Found by** an independent, model-run test of verdicts and pay, and by a model-run reading of the design.

**How it showed.** After a harmful version, both stock clients exited after three refusals each, and the chain stayed at that version. The gate has its widest limits only after 11.

**Cause.** The limit of three losses also counted every refusal that was not inconclusive, although none costs anything. The service applies the same code to the ledger's turns.

**Fix.** Only forfeits count toward three. Refusals count toward twelve.

**Cost.** A client with unsuitable data takes twelve turns before it stops, with growing deferrals.

**Tests.** `tests/contributor/test_loss_limit.py` and `tests/end_to_end/test_repeated_refusals.py`. Both had asserted the stop at three.

A model-run review found that the end-to-end test then skipped the states of turns 2 to 5, whose deferrals could end during it, and that none showed the stop at three forfeits.
Its deferrals now outlast the test, and `test_contribute_stops_after_three_forfeits` is new.
