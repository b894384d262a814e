# F52: concurrent downloads of several versions got status 500

**Found by** independent, model-run tests of serving and of disks (the reproduction `concurrent_version_downloads_get_500`).

**How it showed.** With worker processes, 133 of 600 downloads of five versions had status 500 and a traceback.

**Cause.** The worker receives a path, and the next rebuild evicted the file before the worker opened it. The worker did
not turn the resulting `RequestError` into a response.

**Fix.** The worker answers `storage_unavailable`, which clients retry. The last three snapshots that were handed out, or
that a rebuild starts from, are also safe from eviction for 2 s. I rejected a pin until the download ends: it needs
cleanup after a worker's death, and an open file needs none. In one run of the reproduction, 15 of 1,469 downloads were
refused with that code, and none had status 500.

**Cost.** The cache can hold up to six snapshots instead of three, until the next rebuild.

**Tests.** `replica/serving/test_worker_download_errors.py` and `storage/test_snapshot_pins.py`.
