# F328: a resumed withdrawal read like a new one

**Found by** an independent, model-run test of the clients (promise K12).

**How it showed.** Ctrl-C followed the commit of `withdraw all`. The same command for later credits printed "Withdrew 1000 credits", and withdrew nothing.

**Cause.** The command resumed the stored request, and did not say so.

**Fix.** It says that it completed the interrupted withdrawal, and that this is no second one. An expiry of stored requests was rejected: a late
repetition would withdraw twice, which cannot be undone.

**Cost.** That user gives the command once more. With `--json`, the notice is on standard error.

**Test.** `test_withdrawal_repeated_after_a_failed_output_is_applied_once` in `tests/contributor/test_repeated_commands.py`.
