# F2175: a replica served damage that followed its verification (open)

**Found by** the promise check with `--photos --power-loss` and seed 3002, at 8ca13a6b. Release 0.4.0 has the same code.

**Symptom.** The check flipped a bit in a frozen blob 0.4 s into a download of `/v1/versions/462/weights`, which took 3.7 s. The response had status
200 and the wrong hash. That was 1 of 3,452 downloads.

**Cause.** A replica hashes a file before it sends it, and trusts that for at least a minute unless the file's change time moves.

**Why it is open.** No fix was built. Worker processes send ranges of files, and a blob has only one hash, so a range cannot be verified without
reading the whole blob for each request. Hashes for each block would be a new format. Every Mirelay client verifies what it downloads, so only a
browser or `curl` keeps the damage.

**Test.** `end_to_end/test_frozen_blobs.py::test_replica_serves_no_damage_from_after_its_verification`, expected to fail.
