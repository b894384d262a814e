# F982: a task's forked workers held the state directory's lock after a crash

**Found by** an independent, model-run test of the clients (promise K7).

**How it showed.** The task had a `ProcessPoolExecutor`, and the main process was killed in a turn. The restart failed with `directory state is in use`, and the turn was lost.

**Cause.** A forked child shares its parent's `flock`, and an executor's worker does not notice its parent's exit.

**Fix.** After a fork, the child replaces the descriptor of every lock file with the null device. The workers of pools and executors also exit with their parent, which frees their memory. The case is now accepted.

**Cost.** One more thread in each worker. A child that native code forks without `exec` runs no Python hook, and still shares the lock.

**Tests.** `test_forked_child_neither_releases_nor_retains_the_lock` in `tests/storage/test_files.py`, and `test_workers_end_with_a_killed_parent` in `tests/contributor/test_pool_workers.py`.
