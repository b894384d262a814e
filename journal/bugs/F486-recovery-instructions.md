# F486: four instructions of a recovery led nowhere

**Found by** an independent, model-run test of the operator's tools (the reproduction `recovery_steps_fail`, and two leads).

| How it showed | Cause | Fix |
|---|---|---|
| Step 4 never succeeded for a backup of rules 2 that lacked a rotation. | `activate-rules` waited for a validator that waited for step 5. | The step names that validator with `--except`, which [F02](F02-reissued-generation.md) added. |
| The manual said to copy `invite.json` into `operator/`. | That file is `invite.txt`. | The manual is corrected. |
| `backup restore` said that a running replica repairs the backup's damaged blob. | It shared the error of `backup create`. | It names the path at which a copy from any disk, backup or mirror completes the restore. |
| A `network replace` that was killed after its last write failed on repetition, with "not an empty directory". | Its plan was already deleted. | The error says that the directory has the current keys, and that the replacement is complete. |

**Rejected.** Restoring without the blob: a replica that lacks a committed blob cannot lead. Exit code 0 for the repeated
replacement: the same command line can mean that those keys have leaked, as in [F23](F23-leftover-plan.md).

**Cost.** None.

**Tests.** `test_restore_names_the_path_that_repairs_a_damaged_blob` in `tests/operator/test_backup_files.py`. In
`tests/end_to_end/test_revocation.py`: `test_repetition_of_a_completed_replacement_says_so`, and the cases for rules 2, which
activate without a validator.
