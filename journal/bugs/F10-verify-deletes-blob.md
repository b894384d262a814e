# F10: `backup verify` deleted a blob that it misread once

**Found by** an independent, model-run test of restores (the reproduction `backup_verify_deletes_blob`).

**How it showed.** One bit read wrongly during `backup verify`, as with a faulty cable. The only copy was gone, and
`backup restore` failed.

**Cause.** The command used `BlobStore.verify` and `SnapshotCache.load`, which delete what they reject. `backup create`
did the same before it had a replacement.

**Fix.** Both commands only hash the files. `create` replaces one only by a verified copy.

**The same mistake elsewhere.** A single replica has the only copy too. A rejected blob moves to `store/damaged/`, and
returns once it reads correctly. A rejected checkpoint keeps its file until a good one replaces it. I rejected hiding
the blob only in memory, because a restart would count it as a copy again.

**Cost.** A damaged blob that is released before its repair stays in `store/damaged/`.

**Tests.** `operator/test_backup_files.py::test_misread_blob_stays_in_the_backup`,
`storage/test_damage.py::test_misread_blob_is_reinstated`, and the two tests of a misread in
`end_to_end/test_base_checkpoints.py`.
