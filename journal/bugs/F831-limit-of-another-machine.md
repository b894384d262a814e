# F831: another machine's `--max-deposit` replaced a device's own (partly fixed)

**Found by** a developer, from a lead of an independent, model-run test of the clients.

**How it showed.** A machine waited with `--max-deposit 800`. Another with the same key started with 400, and was killed. When the deposit rose to 800, the first exited with `deposit_not_agreed`.
In a test, a device that had been displaced by a machine with a higher limit also announced its weights under that limit.

**Cause.** The ledger has one limit for each account. A device recorded its own only at its start, with a ticket, and once for each call.

**Fix.** After `deposit_not_agreed`, a device whose limit covers the deposit records it and polls again. After `account_in_use`, it prepares again before it announces weights. The case now gets its turn.

**Cost.** One more preparation after a displacement.

**Tests.** The tests of limits in `tests/contributor/test_second_machine.py`.

**A remainder,** found by an independent, model-run test of that fix. A machine that only waited recorded its 800 at its start, and again after `deposit_not_agreed`.
The ready machine, with 400, then locked a raised deposit of 800.

A start now only lowers the recorded limit. A device raises it after its first accepted poll, or after `deposit_not_agreed` has lasted for a lease and a heartbeat, when no other device can be online.
On real processes, the first machine now exits without a turn, and the second takes it. That costs the wait, also for a single machine that restarts to agree to a raised deposit: 12.5 s with turns of 3 minutes.

**Final fix.** That missed a higher limit that was recorded while a ready machine slept. Each poll now carries the device's own
`max_deposit`, and the ordering above was deleted. `test_ready_machine_that_missed_another_agreement_keeps_its_limit` covers it.
