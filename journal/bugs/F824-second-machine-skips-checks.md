# F824: a turn of another machine made `contribute` skip its checks of `DATA`

**Found by** an independent, model-run test of the clients (promises K3 and K21).

**How it showed.** A second machine with the same key and 40 photos started during a turn of the first. It listed no skipped path, waited, took a ticket, and failed only when it was called.

**Cause.** A restart omits the slow checks while a lease may be running. That was decided from the account's last turn, whichever device held it.

**Fix.** If the first poll is refused with `account_in_use`, or shows no turn, the command starts again with all checks.

**Cost.** Such a start prints its first line twice. A restart that resumes its own turn still lists no skipped path. The run that took the turn has listed them.

**Tests.** `tests/contributor/test_second_machine.py`. Both fail without the fix.
