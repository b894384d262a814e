# F689: `network recalibrate` ignored Ctrl-C and SIGTERM

**Found by** a developer who read the command. The test below reproduced it.

**How it showed.** The process ran until its calibration ended, which can take an hour.

**Cause.** Commands handle signals in the event loop, which the calibration blocks.

**Fix.** This command exits from the signal handler itself, with the usual code. Its cleanup still runs.

**Rejected.** A thread for the calibration: the exit would wait for it.

**Cost.** None.

**Test.** `tests/operator/test_interrupted_recalibration.py`.

**Removed tests.** Commit 24dfd0a6 ("Test the new gate") removed `test_interrupted_recalibration.py`.
