# F80: `network replace validator` accepted the wrong secret data

**Found by** an independent, model-run test of restores and replacements (the reproduction
`replace_validator_accepts_wrong_secret`).

**Symptom.** The command revoked a working validator for one that could take no job. After a rotation, the manual's
example did that.

**Cause.** `--secret-data` was copied without being read.

**Fix.** The command stages a copy, loads it with the network's task, and requires the ledger's current hash before it
issues a generation.

**Rejected.** An evaluation as in F78: a dataset with that hash has passed one.

**Cost.** The command needs the task and torch for a file too. The tests of revocation use a task that cannot be loaded,
so they skip this step.

**Test.** `tests/operator/test_rotation.py`.
