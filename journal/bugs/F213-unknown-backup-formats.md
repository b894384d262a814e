# F213: the backup commands ignored unknown format versions

**Found by** an independent, model-run test of the operator's tools (the reproduction `unknown_checkpoint_format_is_deleted`).

**How it showed.** `backup verify` deleted a checkpoint of format 2, and `backup restore` accepted a blob store of format 2.

**Cause.** Checkpoints were read through a cache that deletes what it cannot load. Only a store that was opened for writing had
its marker checked.

**Fix.** [F10](F10-verify-deletes-blob.md) ended the deletion. All three commands check the marker of each store that they
read. A checkpoint's version has no checksum, so an unknown one is reported as corrupt, and kept.

**Cost.** None.

**Tests.** `tests/operator/test_output_paths.py::test_blob_store_of_an_unknown_format_is_refused`, and
`tests/end_to_end/test_base_checkpoints.py::test_backup_keeps_a_checkpoint_that_it_misreads`.
