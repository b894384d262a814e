# F935: a pool ignored the process class of its context

**Found by** a developer, while extending the fix of [F834](F834-group-signal-hangs-pool.md), which caused it.

**How it showed.** In a process with the command's signal handlers, the usual recipe for nested pools, a context with non-daemonic processes, failed.

**Cause.** Every `Pool` got the protected process class.

**Fix.** A context with a process class of its own keeps it.

**Cost.** Such workers are not protected from a signal to the process group, as in 0.2.0.

**Test.** `test_context_keeps_its_own_process_class` in `tests/contributor/test_pool_workers.py`.
