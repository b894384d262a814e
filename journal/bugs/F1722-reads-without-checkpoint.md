# F1722: a client without a checkpoint sees versions go backward (open, no fix is possible)

**Found by** a model-run reading of the journal (U21).

**Symptom.** With a follower cut off, a request without `Mirelay-Checkpoint` and `Mirelay-Min-Index` got version 6 from the leader, and the next got version 5 from that follower. Mirelay's own client always sends them.

**Cause.** Each replica answers reads from its own state, and such a request says nothing of what its client has seen.

**No rule can fix it and keep the promises.** Take a follower that is cut off at version 5. In one history, the majority stops there. In another, it commits version 6, and a client reads that. The follower then gets the same request without a checkpoint in both.
It must answer in the first, because reads continue without a majority, and must not in the second. Forwarding to the leader, or a lease from it, changes nothing while it is cut off.
Refusing all such requests would end `curl`, the dashboard's first read and every new client's in each outage, and a cookie does not reach another replica's host. The checkpoint is that missing information.

**Untried.** A follower could ask the leader for its commit index before such a read, and answer alone after a timeout. That would remove only the cases without a fault, and add a round trip to each such read.

**Test.** `tests/end_to_end/test_reads_without_checkpoint.py`, expected to fail.
