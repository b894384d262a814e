# F983: a stop waits for a task's whole load in an executor

**Found by** an independent, model-run test of the fix of [F834](F834-group-signal-hangs-pool.md), which caused it (promise K5).

**How it showed.** SIGTERM reached the process group while a custom task loaded through a `ProcessPoolExecutor`. The process exited after 45 s, at the end of the load.

**Cause.** The workers ignore stop signals, and the exit joins the thread that awaits them.

**What failed.** A signalled command killed the workers of executors after its cleanup, and the case exited after 1.7 s. That was undone, because it could [hang the exit](F986-killed-worker-hangs-exit.md).

**Fix.** After a stop signal and the command's cleanup, the process waits 2 s for the trainer's thread, and then exits without joining any thread. The workers end with their parent.

**Cost.** As after a crash, the task's own `atexit` functions do not run, and its temporary files stay.

**Test.** `test_stopped_command_does_not_wait_for_an_executor` in `tests/contributor/test_pool_workers.py`. Its program now loads on the trainer's thread, as `contribute` does.
