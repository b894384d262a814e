# F941: a full disk while packing a dataset was reported as another error

**Found by** a developer, from a lead of an independent, model-run test.

**How it showed.** A validator packs a directory with another hash, to try an earlier release's selection of its files. If it could not create the temporary
directory, it reported only the hash mismatch. If it could not write the pack, it raised `SafetensorError`, and so did the operator's commands that pack a directory.

**Cause.** `load_secret_data` suppressed `OSError`, and safetensors reports a failed write with its own type.

**Fix.** `convert_write_error` raises `OSError` with the pack's path, and the validator's message names that cause. A limit on the file size confirmed it with a real failed write.

**Cost.** None.

**Test.** `tests/operator/test_full_disk_pack.py`.
