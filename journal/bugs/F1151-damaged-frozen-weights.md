# F1151: a process noticed damage to frozen weights only at its start

**Found by** reading, as a known limit of [frozen blobs](../frozen-blobs.md).

**Symptom.** Frozen tensors are views of a mapped file. After a write to that file, a running validator or contributor computed with other weights until its restart.

**Fix.** Each `get_weights`, which precedes every job and turn, compares the file's inode and modification time. After a change, and every 10 minutes, it hashes the mapping.
A mismatch obtains the blob again, and overwrites the differing megabytes in the private mapping. A new mapping would have needed every model and cached version to be rebuilt.

**Left.** A disk that returns other bytes for an unchanged file goes unnoticed for up to 10 minutes, and a validator can cache outputs from that time. Hashing for each job would put a pass over the whole model into every gate.

**Cost.** That hash every 10 minutes. **Test.** `test_running_client_repairs_its_mapped_weights` in `end_to_end/test_frozen_blobs.py`.
