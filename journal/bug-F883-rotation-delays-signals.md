# F883: `rotate-secret` ends only after its current work (open)

**Found by** a developer, who followed a tester's lead.

**How it showed.** After SIGINT or SIGTERM, the command kept running until the task had loaded the dataset.

**Cause.** The signal cancels the coroutine, but `asyncio.run` then waits for the thread of `asyncio.to_thread`.
`replace validator` loads its dataset in the same way.

**Fix.** None was tried. `recalibrate` works in the main thread, with a handler that raises `SystemExit`, which could also serve here.

**Test.** `tests/operator/test_signal_during_thread.py` is a strict expected failure.
