# F1151: a process noticed damage to frozen weights only at its start

**Found by** reading, as a known limit of [frozen blobs](../frozen-blobs.md).

**Symptom.** Frozen tensors are views of a mapped file. After a write to that file, a running validator or contributor computed with other weights until its restart.

**Fix.** Each `get_weights`, which precedes every job and turn, compares the file's inode and modification time. After a change, and every 10 minutes, it hashes the mapping.
A mismatch obtains the blob again, and overwrites the differing megabytes in the private mapping. A new mapping would have needed every model and cached version to be rebuilt.

**Silent damage.** A disk can return other bytes for an unchanged file. A challenge was then judged with them for up to 10 minutes, and with their outputs in the prefix cache for ever. In a test, that overturned an honest turn.

- A validator hashes the mapping between a job and its verdict, except for a gate's acceptance, which a handoff waits for.
- After any damage, also one that was repaired, it discards the verdict, deletes its prefix cache and rebuilds its workers. A repair misses converted copies of small tensors, gradients and prepared losses.
- A challenge uses an empty prefix cache, because a restart can hide that stored entries came from damaged weights.

**Cost.** That hash every 10 minutes, and for each such verdict. Each test of a challenge runs the frozen layers once for its examples.

**Still open.** Contributors, and gates that accept, can use silently damaged weights for up to 10 minutes. If the validator restarts before it notices, its prefix cache keeps their outputs, which gates and audits read. None of that forfeits a deposit.
Damage that begins and ends between two hashes is not noticed.

**Tests.** `validator/test_damaged_frozen_weights.py`, and `end_to_end/test_frozen_blobs.py` with the expected failure.
