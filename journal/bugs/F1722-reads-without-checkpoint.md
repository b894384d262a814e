# F1722: a client without a checkpoint sees versions go backward (open)

**Found by** a model-run reading of the journal (U21).

**Symptom.** With a follower cut off, a request without `Mirelay-Checkpoint` and `Mirelay-Min-Index` got version 6 from the leader, and the next got version 5 from that follower. Mirelay's own client always sends them.

**Cause.** Each replica answers reads from its own state, and such a request says nothing of what its client has seen.

**Tried.** Nothing. Forwarding these reads to the leader would fix it, but would put every anonymous read on the leader, and end them during an outage.

**Test.** `tests/end_to_end/test_reads_without_checkpoint.py`, expected to fail.
