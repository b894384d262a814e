# F1918: a stopped replica kept answering on a connection that it had just accepted

**Found by** CI, where one of 5,600 tests ended with an error once.

**Symptom.** After `test_undone_revert_without_weights_blocks_no_backup_or_archive` had passed, a contributor's poll reported that the only replica
had been recovering for 90 s, at the last index of the log from before the restart. The other clients had reached the restarted replica.

**Cause.** A stopping replica aborts its connections, and their clients reconnect at once. aiohttp learns of a connection only when its TLS handshake
ends, so one that ended after the cleanup stayed open. The stopped application answered `replica_recovering` on it for ever, and the client reused it,
because a refusal is no connection failure. It needs an event loop that outlives the replica, as in tests with replicas in one process. A loop that
stopped and started one replica about 600 times left one such connection. Keeping the connections on purpose stalled the same test for about 50 s in 2
of 8 runs.

**Failed attempts.** 18 repetitions of the test on two busy cores all passed. Reading every background loop for a swallowed cancellation found none.

**Fix.** A connection whose handshake ends after its server has begun to close is aborted, on both ports.

**Cost.** None.

**Test.** `replica/serving/test_late_handshakes.py`.
