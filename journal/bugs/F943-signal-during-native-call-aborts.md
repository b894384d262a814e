# F943: a signal during a long torch call aborted the command

**Found by** an independent, model-run test of the fix of [F883](F883-rotation-delays-signals.md), before its release.

**How it showed.** `rotate-secret` got SIGTERM while a task's `load_dataset` was in a matrix product that ended 2 to 3 s later. It ended with SIGABRT in 11 of 16 runs.

**Cause.** The command waits only 2 s for that daemon thread. If the call returns during the interpreter's finalization, Python ends the thread inside C++ frames, which calls `std::terminate`.

**Fix.** If a command has abandoned a thread, it runs its cleanup and its `atexit` functions, and then calls `os._exit` with its exit code. The same case exited with 143 in 8 of 8 runs.

A first version registered the thread only on a cancellation, and the test still aborted once in `recalibrate`, whose signal handler can raise before that code.
The thread is now registered before it starts.

**Cost.** Such an exit runs no destructors, so a file that the task has left open is not flushed.

**Test.** `tests/operator/test_signal_during_thread.py::test_signal_ends_a_command_before_its_thread_returns[True]`.
