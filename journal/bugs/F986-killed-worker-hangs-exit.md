# F986: a killed worker of an executor hung the exit

**Found by** an independent, model-run test of the fix of [F983](F983-stop-waits-for-an-executor.md), which caused it (promise K5).

**How it showed.** One SIGTERM arrived while a custom task loaded shards of 20 MB through a `ProcessPoolExecutor`. After 4 of 5 stops, the process did not exit.

**Cause.** The stop killed a worker in the middle of a result. The executor's manager thread waited for the rest, and the exit joined that thread.

**Fix.** A stop no longer kills workers. Then 3 of 3 stops ended, after 7 to 9 s.

**Cost.** F983 is open again.

**Test.** `test_stopped_command_exits_after_a_signal_during_a_result` in `tests/contributor/test_pool_workers.py`.
