# F825: a task that used `multiprocessing.Pool` stopped or hung validators and contributors

**Found by** an independent, model-run test of custom tasks.

**How it showed.** A task parsed its CSV inside `with multiprocessing.Pool(8)`. In 5 of 8 starts, the validator or `check` exited with 143 or hung, without any signal from outside.

**Cause.** A forked worker inherited the stop handlers and asyncio's wakeup descriptor. It survived the pool's SIGTERM, and reported that signal to its parent's event loop.

**Fix.** A forked child drops the descriptor and has the default action for SIGTERM. Signals are blocked around the fork, so that an early one is not lost. The case now passes 8 of 8 starts.

**Cost.** A SIGTERM to the whole process group also ends the workers. That caused [F834](F834-group-signal-hangs-pool.md).

**Test.** `tests/contributor/test_stop_signals.py::test_terminating_a_forked_child_stops_only_that_child`.
