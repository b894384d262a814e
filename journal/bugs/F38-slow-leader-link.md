# F38: a leader with a slow public link made honest holders pay

**Found by** an independent, model-run test of the record of clients' requests.

**Symptom.** With the leader receiving 20 kB/s, holders expired for 100 each. A complete cut cost nothing.

**Cause.** Followers forwarded only for a silent leader, and small polls still passed.

**Fix.** `UploadRouter` sends a copy of a chunk through a follower once the chunk has taken 1.5 times its expected duration plus 0.5 s.
If the copy wins, later chunks take that route for 30 s. The leader already ignored a chunk at a wrong offset, so the protocol is unchanged.
In the reproduction no turn paid, and none was voided.

**Rejected.** An excuse, or a handover, for a slow upload. The holder chooses her own rate, so she could claim either alone.

**Cost.** If the contributor's own uplink slows down, a copy shares it for a while. Each copy has a timeout, and the pauses between copies double.

**Test.** `client/test_slow_paths.py::test_upload_leaves_a_stalled_connection`, which fails without the fix.

If every replica is slow, there is no better route: [F271](F271-low-bandwidth-everywhere.md).
