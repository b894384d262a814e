# F79: `rotate-secret` committed a hash that no validator had

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`rotate_secret_commits_unavailable_hash`).

**Symptom.** The command succeeded and the chain stalled, if photos still arrived in the directory, or if a `.csv.gz`
file was copied as `.csv`.

**Cause.** The hash came from a second read of the source, and the copy was never loaded.

**Fix.** The source is read once, into a private pack or copy. That is loaded, hashed and evaluated under the suffix of
each local validator, and then distributed. A validator also finds a rotated file with another suffix than its
configured one, so the name that the command prints works on another machine.

**Rejected.** Hashing the source before and after the copy: that misses the suffix.

**Cost.** One temporary copy of the dataset.

**Test.** `tests/operator/test_rotation.py` and `tests/validator/test_failures.py`.
