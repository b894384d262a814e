# F321: `--max-deposit 400` locked 8,000

**Found by** an independent, model-run test of the clients (promise T10).

**How it showed.** A process restarted during a turn with a lower limit. The turn was voided, and the next one locked the raised deposit.

**Cause.** The ledger records a limit only with a ticket, and a void's ticket needs no request.

**Fix.** At each call, before it reports being ready, the device records its own limit if the account has another. That is refused if the deposit is higher.

**Cost.** One read for each call.

**Test.** `test_own_limit_applies_to_a_ticket_that_has_a_higher_one` in `tests/contributor/test_state_recovery.py`.
