# F983: a stop waited for a task's whole load in an executor

**Found by** an independent, model-run test of the fix of [F834](bug-F834-group-signal-hangs-pool.md), which caused it (promise K5).

**How it showed.** SIGTERM reached the process group while a custom task loaded through a `ProcessPoolExecutor`. The process exited after 45 s, at the end of the load.

**Cause.** The workers ignore stop signals, and the exit joins the thread that awaits them.

**Fix.** Once a signalled command has finished its cleanup, it kills the workers of executors. The case now exits after 1.7 s.

**Cost.** None measured. A load in a `Pool` or in the process itself still runs to its end, because `Pool.map` never returns after a worker's death.

**Test.** `test_stopped_command_does_not_wait_for_an_executor` in `tests/contributor/test_pool_workers.py`.
