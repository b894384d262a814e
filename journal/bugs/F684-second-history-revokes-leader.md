# F684: a second history that had replaced the leader went unreported, and could end the leader

**Found by** an independent, model-run test of the operator's tools (the reproduction `lost_replacement_hides_history_conflict`).

**How it showed.** After a disaster recovery, a newer backup was restored on one replica. It held a replacement of the running leader. `accept-restore` exited with 0, and
the status named no conflict, so nothing told the operator to keep that disk. When the third replica stopped for 8 s, the leader exited as replaced.

**Cause.** A replica detects a conflict only in a leader's entries, and refuses the connections of a generation that its log has revoked. That refusal was final.

**Fix.** The operator's commands report the conflict for a replica that does not serve, and whose log has a replacement of the leader that a serving one lacks.
`accept-restore` makes that check without its stored revocations, which the restore may have undone. Only a serving replica answers `member_replaced`. Any other still refuses
the connection, with `replica_recovering`.

[F692](F692-fenced-leader-keeps-leading.md) corrects the report's remedy.

**Cost.** A replaced process whose peers are all recovering exits only once one of them serves. It has no vote meanwhile.

**Test.** `test_newer_backup_that_replaced_the_leader_is_named_and_ends_no_replica` in `tests/end_to_end/test_history_conflicts.py`.
