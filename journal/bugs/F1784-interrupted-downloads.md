# F1784: a slow download was cut off, or stayed on a slow replica

**Found by** independent, model-run tests of storage and of stress.

**Symptom.** A slow download of a model with frozen weights was reset at 51,201,288 of 51,333,640 bytes. An export stayed on a replica at 50 kB/s
beside two idle ones.

**Cause.** The trained tensors come last, and their snapshot was evicted by then. The client switched replicas only with a priority token.

**Fix.** A download retains its snapshot, within the bound of [F1769](F1769-slow-downloads-fill-disks.md). Keeping its descriptors open instead would
have worsened that bug.

**Test.** `test_download_keeps_its_snapshot_until_it_ends` in `tests/replica/serving/test_quota_routes.py`.

**Slow replica.** Every download may now leave its replica. Without a priority token it does so only below a quarter of the response's `Mirelay-Paced-Rate`, because switching at the paced rate
would spread a crowd's handshakes over all replicas for no gain. A slow downlink costs one try of each replica. The test is `tests/client/test_paced_downloads.py`.
