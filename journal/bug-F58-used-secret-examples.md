# F58: `rotate-secret` accepted used examples

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`rotate_secret_accepts_used_examples`).

**Symptom.** It committed 1,049 of the first secret dataset's 1,050 photos, and then the training data.

**Cause.** The ledger compares only whole hashes, and nothing remembered examples.

**Fix.** `init` and `rotate-secret` write a record of each dataset to `operator/used-examples/`: its ids and aliases,
and the signatures that recognize re-encoded photos. For a task without ids, it has the content hashes of up to 4,096
examples. A rotation is refused if over 1% of its dataset is in one record. Discrete data has equal examples by chance,
so the record's own share of duplicates is subtracted, with four standard errors. A record is written before the commit
and counts only after it, so an interruption neither loses it nor blocks a corrected dataset. Datasets in local
validator directories that lack a record get one first.

**Rejected.** Ids in the ledger: anyone could test whether a photo is secret. Refusing one shared example: the operator
cannot find it, and text has boilerplate. Requiring the training data as an argument on older networks: it breaks the
documented command for operators who have deleted that data.

**Cost.** About 200 bytes per photo, and up to 4,096 single loads per dataset. **Still open:** a network of an earlier
release has no record of its training data, or of secret datasets that no local validator directory holds. An expected
failure shows the former.

**Test.** `tests/operator/test_rotation.py` and `tests/operator/test_used_examples.py`.
