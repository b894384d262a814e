# F11: an unreadable snapshot or blob was never repaired

**Found by** an independent, model-run test of disks (the reproduction `unreadable_weights_are_never_repaired`).

**How it showed.** With EIO on a snapshot, its version had status 503 for good. With EUCLEAN on a blob, downloads had
status 500, and the replica stayed `current` and counted the blob as stored.

**Cause.** Snapshots treated no read error as damage, and blobs only EIO.

**Fix.** Every read error is damage, except for exhausted descriptors or memory. I rejected a list of EIO, EUCLEAN and
EBADMSG, which misses ESTALE and wrong permissions. The wide rule is safe only because a rejected blob or checkpoint is
[kept](F10-verify-deletes-blob.md). A blob that cannot even be moved counts as lost too. A snapshot's header is read
before safetensors maps it, because an unreadable mapped page raises SIGBUS. I did not test that on a failing device.

**Other failures of one file, found by reading.**

- Any `OSError` in the collector, and a replay with a wrong hash, ended the replica. Each is logged.
- A deleted `snapshots/`, `checkpoints/`, `store/blobs/` or `store/partial/` broke writes until a restart. They are recreated.
- A paused child blocked all rebuilds. It sends heartbeats, and is replaced after 20 s of silence. A timeout on the
  whole call would have made a slow rebuild fail for ever.

**Cost.** One `stat` for each write to the blob store.

**Tests.** `storage/test_damage.py`, `replica/test_blob_errors.py`, and the last two of `end_to_end/test_rebuild_faults.py`.

**An independent, model-run attempt to break the fix** found two more sites (the reproduction
`unreadable_disposable_file_blocks_start`). EBADMSG for the inode of a cached snapshot, and EIO for `store/format`, failed the start,
although garbage in those files did not. The cache opens without such a snapshot and leaves its file alone, because a deletion would
probably fail too. An unreadable marker counts as damaged, and the store rewrites it. As with garbage, an unreadable marker of a later
format would go unnoticed, but every blob is verified by its hash. The tests, in `storage/test_damage.py`, are
`test_cache_opens_without_a_snapshot_whose_inode_is_unreadable` and `test_unreadable_format_marker_is_replaced`.
