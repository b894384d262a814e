# F831: another machine's `--max-deposit` replaced a device's own

**Found by** a developer, from a lead of an independent, model-run test of the clients.

**How it showed.** A machine waited with `--max-deposit 800`. Another with the same key started with 400, and was killed. When the deposit rose to 800, the first exited with `deposit_not_agreed`.
In a test, a device that had been displaced by a machine with a higher limit also announced its weights under that limit.

**Cause.** The ledger has one limit for each account. A device recorded its own only at its start, with a ticket, and once for each call.

**Fix.** After `deposit_not_agreed`, a device whose limit covers the deposit records it and polls again. After `account_in_use`, it prepares again before it announces weights. The case now gets its turn.

**Cost.** One more preparation after a displacement.

**Tests.** The two tests of limits in `tests/contributor/test_second_machine.py`.
