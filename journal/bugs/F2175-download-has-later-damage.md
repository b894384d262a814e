# F2175: a replica served damage that followed its verification

**Found by** the promise check with `--photos --power-loss` and seed 3002, at 8ca13a6b. Release 0.4.0 has the same code.

**Symptom.** The check flipped a bit in a frozen blob 0.4 s into a download of `/v1/versions/462/weights`, which took 3.7 s. The response had status
200 and the wrong hash. That was 1 of 3,452 downloads.

**Cause.** A replica hashes a file before it sends it, and trusts that for at least a minute unless the file's change time moves.

**Fix.** It first stayed open, because hashes for each block seemed to need a new format. They need not be stored. Before a replica verifies a file, it computes
8 bytes of BLAKE3 for each 128 KiB, and keeps them in memory with the result. The process that sends a range reads whole blocks, and ends the response at
the first that differs. The header of a joined model is read in the same way. The checksums and the change time are taken *before* the verification: the other order
would certify damage that arrives between the two.

**Cost.** A verification reads its file twice, and a rebuilt snapshot is verified once more. Each block is hashed whenever it is sent: without TLS, one core reads a cached
file of 512 MiB at 1,920 MB/s instead of 4,650, and computes its checksums at 3,100 (medians of three alternating runs). A worker cannot report damage
to the main process, so the repair starts at the next verification or scrub, as before. Until then, that block is refused.

**Tests.** `end_to_end/test_frozen_blobs.py::test_replica_serves_no_damage_from_after_its_verification`, and `replica/serving/test_downloads.py`. As an expected failure,
the first demanded the intact body, which a replica without an intact copy cannot send. It now also allows a 503 or a closed connection, and still fails on the old code.
