# F485: an unchanged secret text directory lost its committed hash

**Found by** an independent, model-run test of the operator's tools (the reproduction `secret_text_changes_hash`).

**How it showed.** After the upgrade from 6b06b76, `network replace validator` refused the directory with which the network was
created, because one file quoted a PEM header.

**Cause.** A regression of [F24](F24-key-backup-trained.md): files that look like keys are skipped in every text directory.

**Fix.** As for photos in [F93](F93-secret-photos-change-hash.md), a directory with another hash is packed again by the earlier
selection, and accepted if that has the committed hash. New datasets still skip such files.

An independent, model-run attempt to break this found two more cases: a file in a `.hidden` list, and a directory of which this release selects nothing. Both are fixed.

**Cost.** A second read of the directory before a refusal.

**Test.** `tests/operator/test_secret_text.py`.
