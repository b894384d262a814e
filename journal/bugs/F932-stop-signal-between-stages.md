# F932: `contribute` could ignore a stop signal at its start

**Found by** a developer, from a lead of an independent, model-run test of the clients (promise K5).

**How it showed.** A second machine started during a turn of the first, and got SIGTERM at a random time within 60 ms of its notice. It kept running after 5 of 107 signals.

**Cause.** The command runs several event loops in sequence. A signal only cancelled the current one's task. It was lost if that task had ended, or ended with `NoPendingTurnError`, which starts the next stage.

**Fix.** The signal handler records each signal, and `contribute` and `check` exit after the stage in which one arrived. A further run then lost 0 of 112, against 8 of 73 without the fix.

**What failed.** Recording it in the event loop's callback still lost 3 of 137, because a loop that is closing runs no callback.

**Cost.** None.

**Tests.** The two tests of signals at the end of `tests/contributor/test_stopping.py`.
