# F984: SIGTERM to the process group hung a `Pool` with a fork server

**Found by** an independent, model-run test of the fix of [F834](F834-group-signal-hangs-pool.md) (promise K5).

**How it showed.** A holder with enough steps paid 10, and was alive 50 s later.

**Cause.** The signal ended the fork server, which reports its children's exits. The pool then treated its live workers as dead.

**Fix.** Pools and executors that request `forkserver` start their workers with `spawn`, which pickles the same objects. The case is now accepted, and the process exits.

**Cost.** Each such worker starts its own interpreter, and `set_forkserver_preload` has no effect on it.

**Test.** `test_pool_map_returns_after_a_group_signal` in `tests/contributor/test_pool_workers.py`.
