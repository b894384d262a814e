# F883: `rotate-secret` ended only after its current work

**Found by** a developer, who followed a tester's lead.

**How it showed.** After SIGINT or SIGTERM, the command kept running until the task had loaded the dataset.

**Cause.** The signal cancels the coroutine, but `asyncio.run` then waits for the thread of `asyncio.to_thread`.
`replace validator` and `recalibrate` loaded a dataset in the same way, and `set-recipe` the task.

**Fix.** They use `run_cancellable_thread`. A cancellation raises `SystemExit` in its daemon thread, and waits up to 2 s for it before the command's cleanup.

**Rejected.** Loading in the main thread would block the client's event loop, and break a task that calls `asyncio.run`.

**Cost.** The process does not wait for a native call that takes longer ([F943](F943-signal-during-native-call-aborts.md)). The command is repeatable, as after a crash.

**Test.** `tests/operator/test_signal_during_thread.py` signals the three commands as separate processes. It replaces an expected failure that called
`asyncio.to_thread` itself. That function is unchanged, because the orderly stop of other commands waits for their threads.
