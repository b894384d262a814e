# F73: one export from a slow archive kept newcomers from the model

**Found by** an independent, model-run test of archives (the reproduction `slow_archive_blocks_newcomers`).

**How it showed.** The archive took 2 s for each file. After one anonymous export of version 127, no replica served even
the head's stored snapshot for about 200 s.

**Cause.** One lock covered the downloads from the archive, the replay, and the verification of stored snapshots.

**Fix.** A rebuild first tries local files under the lock. If it lacks any, it releases the lock, downloads them, and tries
again. Requests that need the archive queue only behind each other. Stored weights are verified under a lock of their
own, in a second child if the first is busy. A separate lock with the same child would have mixed up the replies on its
pipe.

**Cost.** A verification beside a replay holds a second copy of the weights in memory.

**Tests.** `end_to_end/test_rebuild_faults.py::test_slow_archive_delays_no_unarchived_version` and
`::test_stored_weights_do_not_wait_for_a_replay`.
