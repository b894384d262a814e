# F961: renaming an album just before a turn cost a fee and ended `contribute`

**Found by** an independent, model-run test of the clients.

**How it showed.** A user renamed the directory with 600 of her 650 photos, or ran `chmod -R`, in the seconds before the assignment. The client paid a fee, and reported too few photos or a full index.

**Cause.** A turn's reload decoded no file, and a file with a new path or change time needs decoding.

**Fix.** That reload decodes a sample of those files, in parts of about 1 s or at least 128 files, until the turn has enough unused photos. After eight parts, it decodes the rest.

**Cost.** That turn starts later, and can have few examples. If almost all photos are used, decoding can still outlast the deadline, as in [F666](F666-file-that-keeps-changing.md).

**Test.** `test_turn_decodes_as_many_renamed_photos_as_it_needs` in `tests/contributor/test_unfinished_files.py`.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_turn_decodes_as_many_renamed_photos_as_it_needs`.
