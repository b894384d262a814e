# F87: `model export` and `check` failed during a long rebuild

**Found by** an independent, model-run test of restores (the reproduction `export_times_out_during_rebuild`).

**How it showed.** With a rebuild of 45 s, both commands exited with 1 after 30 s.

**Cause.** A replica sends nothing while it rebuilds a snapshot, and the client took that silence for an outage.

**Fix.** After a failed download of a snapshot, the synchronizer asks each replica for one byte of it. It waits up to 600 s
while a replica withholds that byte or is busy, but answers for its status. It then downloads once more. A contributor in
the queue retries by itself, and does not add these requests to an overload.

I rejected falling back to the previous snapshot. For an old version, that needs a rebuild too.

**Cost.** Against replicas whose disks all hang, an export fails after 630 s instead of 30 s.

**Tests.** `client/test_synchronizer_faults.py::test_download_outlasts_a_rebuild`, and the test after it for the limit.
