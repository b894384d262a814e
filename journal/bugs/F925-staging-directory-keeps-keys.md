# F925: a killed replacement left a hidden copy of its keys

**Found by** an independent, model-run test of revocations as a lead, and reproduced on three real replicas.

**How it showed.** `network replace` was killed and repeated. A hidden directory beside the output kept the successor's signing key, and a TLS key of its generation.

**Cause.** The output is staged in a temporary directory, which only a running process deleted. [F211](F211-mount-point-output.md) had covered mount points only.

**Fix.** The directory is named `OUTPUT.mirelay-staging-*` (hidden until [F975](F975-hidden-staging-directory.md)), and each command that completes that output deletes the others. `network init` and `model export` share the function.

**Rejected.** Deleting `.OUTPUT.*`, the earlier name, which can match a user's directory. Deleting before the rename, when a concurrent command could still publish a partly deleted directory.

**Limits.** A repetition with another output path deletes nothing, nor does one after a kill between the rename and the deletion. The directory has mode 0700, and the manual names it.

**Cost.** One directory listing.

**Test.** `tests/operator/test_output_paths.py::test_repetition_deletes_the_staging_directory_of_a_killed_command`.
`tests/end_to_end/test_staged_keys.py` is expected to fail for another output path.

## The secret dataset

An independent, model-run test of this fix found that a killed `replace validator` also left the secret dataset in `operator/tmp*/`, and no repetition deleted it.
`replace validator`, `rotate-secret` and `recalibrate` now use `operator/mirelay-temporary-*`, and hold a lock in it. Each first deletes those whose lock is free.
An earlier release's `tmp*` stays, because that name can be a user's. Files in the system's temporary directory are left to the system.
`tests/operator/test_rotation.py::test_repetition_deletes_the_secret_copy_of_a_killed_command` shows it. Three kills on real processes left no copy.

`test_staged_keys.py` failed once at its teardown, because the replaced replica had exited, as it must. The test now stops that replica.

That name was hidden at first, and an independent, model-run test showed that a task which skips hidden paths then found no secret data.

## Any later command

Before it creates a temporary path outside the operator directory, a command now writes that path's prefix into a locked `mirelay-temporary-*` directory. `Operator.load`, which every operator command calls,
deletes each such directory whose lock is free, and first the paths that it names. This covers `replace`, the partial files of `rotate-secret` and `reissue-keys`, and a repacked dataset that was in the system's
temporary directory. `network init` has no operator directory yet, so it uses the user's cache directory, if that is writable.

**Rejected.** One record for each user, because a service account can lack a home directory. Recording the output's common prefix, because the cleanup could delete a running command's files.

**Limits.** Another copy of the operator directory has no record. `replacement-*.json` keeps the new key until the repetition needs it. [F1724](F1724-leftovers-of-killed-commands.md) has the rest.

**Test.** `tests/end_to_end/test_staged_keys.py` now kills real processes, and has no expected failure.
