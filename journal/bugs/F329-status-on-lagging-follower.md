# F329: `status` exited with 0 on a follower that was far behind

**Found by** an independent, model-run test of the clients (promise K16).

**How it showed.** A user who reached only a follower with a slow link to its leader saw a version that was over 10 s old.

**Cause.** Hearing the leader counted as being current.

**Fix and cost.** Those of [F49](F49-success-on-a-minority.md): one follower confirms nothing, and with a majority, reads wait for the leader's index.

**Test.** `tests/client/test_confirmed_reads.py`.
