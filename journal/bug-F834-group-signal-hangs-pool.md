# F834: SIGTERM to the process group hung a task in `Pool.map`

**Found by** an independent, model-run test of the client fixes (promise K5).

**How it showed.** The holder's turn expired for a fee, and the process was alive 60 s later.

**Cause.** Since the fix of F825, SIGTERM ends a forked worker. `Pool.map` never returns after a worker's death.

**Fix.** In a command that handles stop signals, the workers of a `multiprocessing.Pool` ignore them, and the pool terminates its workers with SIGKILL.

**Rejected.** A separate process group, because systemd signals the whole control group. Checking the sender with `sigwaitinfo`, because macOS lacks it and subprocesses inherit the blocked signal.

**Cost.** It replaces the undocumented `Pool.Process`. `Pool.terminate` runs no SIGTERM handler of a worker. A task's other child processes, including a fork server, still end with the group.

**Test.** `tests/contributor/test_pool_workers.py`.
