# F318: a deleted directory of temporary data broke a running replica

**Found by** an independent, model-run test of the core, with the reproduction `deleted_cache_directory`.

**Symptom.** Without `data/snapshots/`, rebuilds got status 503 while the replica was `current`. Without `data/store/partial/`, the
replica exited with a traceback.

**Cause.** Only the constructors created the directories, and the blob collector caught no `OSError`.

**Fix.** That of [F11](F11-unreadable-weights.md): each write recreates its directory, and the collector logs its errors. Both
variants of the reproduction pass with it. **Cost:** one `stat` for each write.

**Tests.** `end_to_end/test_rebuild_faults.py::test_deleted_snapshot_directory_is_recreated`,
`storage/test_damage.py::test_deleted_blob_directory_is_recreated` and `replica/test_blob_errors.py::test_collection_continues_after_an_error`.
