# F211: an empty mount point as the output failed after the work

**Found by** an independent, model-run test of the operator's tools (the reproduction `replacement_into_mount_point_revokes_and_fails`).

**How it showed.** `network replace` revoked the replica and then failed with "Device or resource busy". `network init` discarded
its training.

**Cause.** The output is staged beside its target and renamed over it, which a mount point does not permit.

**Fix.** Before any work, an existing target is renamed away and back. If that fails, the error proposes a directory inside it.
`model export` shares the function.

**Rejected.** `Path.is_mount` misses a bind mount within one file system. Moving the files in one by one could leave half a
directory with keys.

**Cost.** The mount point itself is no valid output.

**Test.** `tests/operator/test_output_paths.py::test_mount_point_is_refused_before_the_staged_work`.
