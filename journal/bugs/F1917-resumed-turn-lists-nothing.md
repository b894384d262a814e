# F1917: a command that resumed a turn never listed its skipped files

**Found by** a reading during the fix of F1732 (promise K6).

**Cause.** A restart during a turn omits the report of `DATA`, because the turn's lease is running. Nothing printed it later, also for all further turns.

**Fix.** The report follows once that turn has left training.

**Cost.** One more read of `DATA`. With `--once`, a verdict within 0.1 s of the submission can still precede it.

**A related lead was no bug any more.** A submission that is retried in an outage is checked against later exclusions since the fix of F1735.

**Tests.** The first two of `tests/contributor/test_resumed_turn.py`.
