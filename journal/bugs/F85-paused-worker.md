# F85: a paused worker kept receiving connections

**Found by** an independent, model-run test of the HTTP layer (promise C18).

**How it showed.** 45 s after SIGSTOP of one of two workers, half of all new connections hung.

**Cause.** Only a closed channel counted as a worker's failure.

**Fix.** A worker repeats `WorkerReady` twice a second. After 16 intervals without any message, the main process kills and replaces it,
which also releases the quotas of its downloads. Intervals are counted instead of time, so a pause of the whole replica replaces no worker.

**Cost.** Two small messages a second for each worker. Connections that reach a paused worker wait for up to 8 s and are then closed.

**Test.** `test_paused_worker_is_replaced` in `tests/replica/serving/test_workers.py`.
