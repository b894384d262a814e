# F1540: a derived lease of 3 s ended honest turns, and its heartbeats aborted other requests

**Found by** the first run of `scenarios/real/target.toml`. Three honest turns expired, and link probes timed out up to four times in a row.

**Cause,** by reading. The lease was T/18 and at least 3 s, which is less than one request's timeout of 4 s. A poll counted as late after 1 s. The
client then opened a connection to every replica, and timed out its other silent requests, such as a probe. A lost call started the next probe.
Heartbeats never waited for computation, which has its own thread. [F1500](F1500.md) and a saturated harness probably supplied the delays.

**Fix.** The lease is at least 10 s, or half of a shorter turn. That alone would have been worse: the leader would hold a poll for 2 s, while a
member with a slot of 4 s repeats it on every route after 1 s. Both sides now use `compute_late_reply_ms`, and the leader holds for half of it.

**Test.** `test_poll_of_a_member_is_answered_before_its_client_repeats_it`. In the next timed run, none of 127 honest turns lost its lease.
