# F91: the export of an unarchived version could need the archive

**Found by** an independent, model-run test of archives (the reproduction `unarchived_export_needs_archive`).

**How it showed.** Version 131 restored version 125, 128 versions were archived, and the archive was down. The export of
version 132 failed with "Cannot rebuild version 112".

**Cause.** A lineage skips restores, so its nearest multiple of 16 was archived. The synchronizer did not know the boundary.

**Fix.** If the cheapest base is archived and the target is not, the lineage ends at the boundary, or at the restore that
crosses it. That covers old weights in memory too. An export of the restore itself asked for its archived source, and
asks for the restore instead. A mean that includes archived versions still needs the archive.

**Cost.** A client that follows the head makes one more request when a replay crosses a multiple of 128.

**Tests.** The first two of `client/test_synchronizer_faults.py`.
