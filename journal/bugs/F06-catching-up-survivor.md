# F06: a survivor that was catching up blocked disaster recovery

**Found by** an independent, model-run test of restores (`catching_up_survivor_blocks_recovery`).

**Symptom.** The only surviving log ended between a submission and the entry that voided it. No leader was elected, and erasing
the survivor lost 1,024 committed entries.

**Cause.** The follower had stored the submission without its segments, on a peer's word that they were released. That word was
only in memory. After a restart, the blob was missing below the commit index, so the replica neither voted nor campaigned, and a
cold start needs every vote.

**Fix.**

- `HardState.release_index` is stored with the entries, and says that those through it may name released blobs. A log that has
  lost its end sets it to its last index.
- Such a replica abandons the segments of a committed submission without a verdict, once every peer has denied having them in one
  round of requests (`replica/blobs/abandonment.py`). It issues itself a release that lasts one entry, and renews it while the turn is
  pending. Followers get that release by the usual path. If a stored entry accepts the turn after all, the blob is missing again.
- The leader voids that turn in its first proposal, ahead of any request, because a validator may still have the segments.
- A replica that cannot repair a committed blob votes, as a RECOVERING one, for a log at least as new as its whole log.

**Rejected.** Truncating before the submission loses the same entries as erasing. Abandoning any pending blob that nobody has would
void a turn that a backup can still repair, so it needs evidence that the log is incomplete. Voting as if the log ended at the commit
index is unsafe here: a replica that is only replaying would forget entries that it has acknowledged.

**Limits.** A log that skipped the segments of accepted versions, and lacks the entry that archived them, does not know where they
are. The operator copies them from the archive, as the status says. Only the simulator has run that step. A log that 6b06b76 wrote has no
`release_index`, and needs one start with `--accept-data-loss`.

**Cost.** One optional field in the log's state row. The turn is voided, whatever its lost verdict was.

**Tests.** In `tests/replica/test_log_loss.py`: `test_survivor_that_was_catching_up_loses_no_entry`,
`test_blob_is_not_abandoned_while_a_silent_replica_may_have_it` and
`test_survivor_that_cannot_repair_a_committed_blob_votes_for_a_newer_backup`.

**An independent, model-run attempt to break the fix** ended a log between a gate's refusal and its confirmation (the reproduction
`refused_turn_keeps_abandoned_blob`). The turn stayed `refused` with its deposit locked, and `backup create` failed on a replica that
reported no missing blob. The replica abandoned the segments of every open submission, but the leader voided only pending turns.

- Under rules version 3, the leader voids such a refused turn too. The deposit is refunded, whatever the lost confirmation found.
- The ledger permits that only with the single reason `outage`. I rejected permitting every `void_turn`: a gate timeout can follow the
  refusal in one entry, and would let a cheater escape the confirmation.
- It issues no priority ticket, and the receipt names none, because the turn had already left the pipeline.
- Under rules version 2, a backup omits the segments of a refused turn that the log names at or before its `release_index`, so
  `backup create` works. No version has them. The test is in `tests/operator/test_backup_files.py`.
- **The refund is impossible under rules version 2**, whose entries 6b06b76 must replay. They close a refused turn in three ways:
  a confirmation, which needs the lost segments; its timeout; and the closure of the network. The first two cost at least the fee
  of a refusal, so the timeout takes nothing that the turn could have kept. Only the deposit returns later, after two gate timeouts,
  unless the operator activates version 3. Advancing ledger time instead would shorten the windows of other turns.
  A second, model-run reading of every caller of `close_turn` confirmed that, with one correction: the ledger accepts a confirmation without a finding whether or not its validator
  had the segments. Such a report would return the deposit earlier. It would still charge the fee, and record a test that never ran.

The tests are `test_refused_turn_is_voided_if_its_segment_is_abandoned`, whose case for rules version 2 is expected to fail, and
`tests/ledger/test_voided_refusals.py`.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_refused_turn_is_voided_if_its_segment_is_abandoned`. Commit dc317415 ("Test slots' rules, deferrals and the transition table in the ledger")
removed `test_voided_refusals.py`.
