# F211: an empty mount point as the output failed after the work

**Found by** an independent, model-run test of the operator's tools (the reproduction `replacement_into_mount_point_revokes_and_fails`).

**How it showed.** `network replace` revoked the replica and then failed with "Device or resource busy". `network init` discarded
its training.

**Cause.** The output is staged beside its target and renamed over it, which a mount point does not permit.

**Fix.** Before any work, an existing target is renamed away and back. If that fails, the output is staged inside the
target, and moved up entry by entry. A replacement's key comes last, because a repeated command takes it for a complete directory.
`lost+found` is ignored. `model export` shares the function.

**Rejected.** `Path.is_mount` misses a bind mount within one file system. An early refusal was tried first. It loses
nothing, but a volume is a natural output.

**Cost.** A kill between those renames leaves a part of the output in a hidden directory, and a repetition needs an empty
target. The volume gets mode 0700, so it must belong to the user.

**Test.** `tests/operator/test_output_paths.py::test_mount_point_receives_the_staged_files`.

**An independent, model-run attempt to break the fix** killed a `replace` into a volume, whose staging directory then blocked the repetition. Such a directory is now ignored, and deleted.
