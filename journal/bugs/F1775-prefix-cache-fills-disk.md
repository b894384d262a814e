# F1775: a validator's prefix cache filled the server's disk

**Found by** an independent, model-run test of the connectors.

**Symptom.** On a data volume of 200 MB, the cache took the last block, and the replica beside it exited.

**Cause.** The limit came from the free space of Python's temporary directory, once. A validator's file is in `data/`, and SQLite puts an unnamed one in `/var/tmp`. The write-ahead log took up to 64 MB more.

**Fix.** Before each entry, the cache measures the volume that holds it, and takes at most a quarter of what is free without it. If other files leave less free space than the cache has,
the next batch deletes it, and it refills to the new limit. The log is checkpointed at 4 MB.

**Cost.** One `statvfs` for each batch and new entry. **Test.** `tasks/test_prefix_cache_faults.py`.
