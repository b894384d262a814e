# F974: a segment that the leader's disk truncated cost the holder a fee

**Found by** an independent, model-run test of large uploads under faults (promises K6 and T13).

**Symptom.** A segment was truncated during the fsync of its directory. The leader answered `malformed_request`, and `contribute` withdrew for a fee of 18.

**Cause.** The leader took the size from the published file, and blamed any difference on the declaration.

**Fix.** If the sizes differ, it verifies the file again. A damaged one counts as a failure of its disk, which excuses the turn, and the client repeats the upload.

**Cost.** A false declaration costs the leader one more hash of the file.

**Test.** `tests/replica/test_truncated_upload.py`.
