# F21: anyone could replay a lost request after a restore

**Found by** an independent, model-run test of restores, with the reproduction `lost_requests_replay_after_restore`.

**How it showed.** A client without a key posted messages that it had read in `/v1/ledger` before a restore. A withdrawal that
its owner had repeated was paid twice, once to her old reference, and a lost `pause` applied without its `resume`.

**Cause.** A signature covers the signer's checkpoint, which protects a request only if that entry is lost too. `withdraw`
signs the stored checkpoint, which can be far older than the backup. The first request after a backup is always exposed.

**Fix.** The state remembers the last cold start or accepted restore. The leader refuses a new request whose checkpoint
precedes it, has no hash, or is absent. The refusal carries the current checkpoint, and `submit_request` signs the same payload
again, which a stranger cannot do. A request that has a receipt keeps its answer, so retries stay idempotent. The check is
outside the ledger's rules, and therefore works under rules version 2.

Redemptions, submissions and verdicts are exempt. They are bound to an account, to segments or to a subject, and a client of
the previous release, which does not sign again, would otherwise lose a turn to a reboot of the replicas. So is a `join_queue`
without a checkpoint, which only load generators send.

**Rejected.**
- Reading before every signature narrows the window, and leaves the first request after the backup exposed.
- A new error code: the previous release cannot decode it, and would retry until its timeout. `state_conflict` already means
  "read the state again".
- Checking on each replica: a follower that forwards a request can lag behind the cold start.

**Two restores of one backup.** The entry of a cold start has no random part, so both restored ledgers have the same hash there.
The entry of `network accept-restore` has a nonce, and moves the limit again. A request that was signed before that command in
the first restore can be replayed in the second one until the command has run there.

**Cost.** One more round trip for a client's first request after a cold start. A client of the previous release gets one
`state_conflict` instead, and succeeds when the command is repeated. A client that signs no checkpoint is refused from then on.

**Test.** `tests/end_to_end/test_lost_entries.py::test_lost_requests_with_a_surviving_checkpoint_are_not_replayed`.

**An independent, model-run attempt to break the fix** needed only one restore under rules 2 (the reproduction
`reboot_after_backup_allows_replay`). A reboot right after the backup had the same cold start entry as the restore, so a lost
withdrawal was paid twice.

The bytes of that entry are fixed, so the leader's first proposal after it has a `requeue_ticket` for a random account. Rules 2
refuse that command in this release and the previous one, and it changes only the hash. A checkpoint must be at or after the first
entry with a request or a refusal since the cold start. In a log of the previous release, that is usually an old entry, so a
rolling upgrade adds nothing. A tick with a random time was rejected: few values fit without moving deadlines. This also closes what
[F303](F303-second-restore-replay.md) left open, provided that a replica of this release leads after the restore.

It costs one entry for each cold start under rules 2, and requests get `replica_recovering` until that commits. The state has one
more field, so older state snapshots are rebuilt. The test is `test_rules_2_refuse_a_lost_request_after_an_identical_cold_start`.

**A suspicion that was ruled out.** A replica with a full disk can give the operator's command an outdated checkpoint. The leader compares it with the last cold start, which follows every entry of a backup, so its age does not matter.
`test_operator_request_with_an_outdated_checkpoint_is_not_replayed` shows the refusal on three replicas. Only a rollback without a cold start depends on the age: that of a single replica, which has no outdated peer, and an undetected memory snapshot (F1031).

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_rules_2_refuse_a_lost_request_after_an_identical_cold_start`.
