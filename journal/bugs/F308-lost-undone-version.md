# F308: a lost segment of an undone version stopped the chain

**Found by** the developer who fixed [F202](F202-revert-without-weights.md), by running its reproduction again. No release has it.

**How it showed.** The archive had lost a segment of version 90. After a revert of version 80, the validator retried that download
without end, and every turn was voided.

**Cause.** Since [F62](F62-undone-deltas.md), a gate replays the undone versions too. No further revert removes them from its input.

**Fix.** A validator skips an undone version if its download fails, it is archived, and no replica can rebuild it. It also skips
the descendants before the next checkpoint. Unarchived versions are never skipped, and ancestors only since [F880](F880-lost-ancestor.md).

**Rejected.** Ignoring every archived undone version would pay for copies of intact deltas. Refusing the revert would keep a
backdoor in the model, and does not help if the loss comes later.

**Cost.** One download timeout of 30 s for each gap. If the archive was only down, that validator does not recognize copies of the
skipped deltas until it restarts.

**Tests.** `tests/validator/test_lost_undone_versions.py`.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_lost_undone_versions.py`.
