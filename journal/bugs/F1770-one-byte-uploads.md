# F1770: uploads of one byte deposed the leader

**Found by** an independent, model-run stress test.

**Symptom.** Eight members declared segments of one byte with the hash of a blob of 768 MB. There were 2 or 3 elections a minute.

**Cause.** Concurrent chunks found no partial file, so each hashed the stored blob twice under its lock. The timer for a hung disk allowed only the
time for the declared size.

**Fix.** A declaration whose hash is stored with another size is refused at once, with the `hash_mismatch` that it always ended in.

**Cost.** None.

**Test.** `test_false_size_of_a_stored_blob_is_refused_without_hashing_it` in `tests/replica/serving/test_quota_routes.py`.
