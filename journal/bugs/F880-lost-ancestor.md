# F880: a revert near a damaged archive stopped the chain permanently

**Found by** an independent, model-run test of the operator's tools (the reproduction `revert_near_damaged_archive_stops_chain`).

**Symptom.** The archive lacked a segment of version 100. After a revert of the unarchived version 300, the validator retried that download
without end, and every turn was voided. `network status` alternated between an advancing chain and a missing validator.

**Cause.** A gate reads 288 ancestors, and [F308](F308-lost-undone-version.md) skipped only undone versions. The uphill test, audits,
evaluations and challenges read ancestors too.

**Fix.** All readers of a validator share the set of lost versions, and every lineage starts after its last lost item, like that of a young
chain. A restore supplies the weights of its lost source. Two related faults went with it: a replay from cached weights could cross a lost
segment although a later checkpoint was intact, and an audit raised an error if all undone versions were lost.

**Result.** In the reproduction, the chain resumed 39 s after the revert. With the whole archive deleted and a revert of version 130, it resumed
after 34 s, and the next 80 turns were paid.

**Rejected.** Refusing the revert keeps a backdoor in the model, and does not help after an overturn or a later loss. Bridging the gap would give
the tests for copies a sum of many deltas, for which they have no limit.

**Cost.** One download timeout of 30 s for each gap, during which the validator reports a job without progress. Until it restarts, it recognizes
no copy of a delta before the gap, and tests evidence on fewer ancestors, also if the archive was only down.

**Tests.** `tests/validator/test_lost_ancestors.py`. A case of `test_lost_undone_versions.py` required the endless wait for an archived ancestor,
and now requires it for an unarchived one.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_lost_undone_versions.py`.
