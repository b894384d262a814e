# F11: an unreadable snapshot or blob was never repaired

**Found by** an independent, model-run test of disks (the reproduction `unreadable_weights_are_never_repaired`).

**How it showed.** With EIO on a snapshot, its version had status 503 for good. With EUCLEAN on a blob, downloads had
status 500, and the replica stayed `current` and counted the blob as stored.

**Cause.** Snapshots treated no read error as damage, and blobs only EIO.

**Fix.** Every read error is damage, except for exhausted descriptors or memory. I rejected a list of EIO, EUCLEAN and
EBADMSG, which misses ESTALE and wrong permissions. The wide rule is safe only because a rejected blob or checkpoint is
[kept](bug-F10-verify-deletes-blob.md). A blob that cannot even be moved counts as lost too. A snapshot's header is read
before safetensors maps it, because an unreadable mapped page raises SIGBUS. I did not test that on a failing device.

**Other failures of one file, found by reading.**

- Any `OSError` in the collector, and a replay with a wrong hash, ended the replica. Each is logged.
- A deleted `snapshots/`, `checkpoints/`, `store/blobs/` or `store/partial/` broke writes until a restart. They are recreated.
- A paused child blocked all rebuilds. It sends heartbeats, and is replaced after 20 s of silence. A timeout on the
  whole call would have made a slow rebuild fail for ever.

**Cost.** One `stat` for each write to the blob store.

**Tests.** `storage/test_damage.py`, `replica/test_blob_errors.py`, and the last two of `end_to_end/test_rebuild_faults.py`.
