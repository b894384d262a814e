# F834: SIGTERM to the process group hung a task in `Pool.map`

**Found by** an independent, model-run test of the client fixes (promise K5).

**How it showed.** The holder's turn expired for a fee, and the process was alive 60 s later.

**Cause.** Since the fix of F825, SIGTERM ends a forked worker. `Pool.map` never returns after a worker's death.

**Fix.** In a command that handles stop signals, the workers of a `multiprocessing.Pool` ignore them, and the pool terminates its workers with SIGKILL.

**Rejected.** A separate process group, because systemd signals the whole control group. Checking the sender with `sigwaitinfo`, because macOS lacks it and subprocesses inherit the blocked signal.

**Cost.** It replaces the undocumented `Pool.Process`. `Pool.terminate` runs no SIGTERM handler of a worker. A task's other child processes, including a fork server, still end with the group.

**Test.** `tests/contributor/test_pool_workers.py`.

**Other child processes,** found by an independent, model-run test of that fix. The signal broke a `ProcessPoolExecutor`, so the step failed, and a holder who had trained enough withdrew for a fee of 10.
A fork server and `subprocess.run` had the same effect.

An executor's workers are now protected like a pool's, and a signalled worker exits once its parent has. For every other child, a holder who is stopping and has trained enough submits without the step that failed.
On real processes, all four variants (fork, spawn, fork server, subprocess) paid the fee before, and are accepted now.

**Cost.** It wraps `ProcessPoolExecutor.__init__`. A failed step of such a holder is reported up to 0.5 s later, in case a signal follows.

**Tests.** The tests of executors in the same file, and `test_holder_submits_if_the_stop_signal_fails_its_step` in `tests/contributor/test_stopping.py`.

**Removed tests.** Commit 8a2cf253 ("Test the contributor under slots") removed `test_holder_submits_if_the_stop_signal_fails_its_step`.
