# F692: an uncommitted replacement isolated its replica, and was reported as a second history

**Found by** an independent, model-run attempt to break the fix of [F684](F684-second-history-revokes-leader.md) (the reproduction `interrupted_replacement_reported_as_history`).

**How it showed.** All processes crashed during `network replace`, and only the leader had the entry. The replica that it named won the next election. The former leader never caught up, so the network had no
redundancy, and the repeated command refused. Since F684, the status also advised discarding disks.

**Cause.** A replica refuses a replaced generation as soon as its log has the entry, so it never received the truncation. The operator's commands cannot tell whether that entry was committed.

**Fix.** A leader whose certificate a peer refuses for 3 s hands over. The next leader either replaces the entry, or lets the replica find a real conflict. Until then, the report advises only a restart of the leader.

**Rejected.** Accepting the refused leader's entries: a revoked key could then truncate its own revocation.

**Cost.** If that log has replaced every other replica, the leadership alternates, with the backoff of other handovers.

**Test.** The end of `test_newer_backup_that_replaced_the_leader_is_named_and_ends_no_replica` in `tests/end_to_end/test_history_conflicts.py` needs the handover.

The same attempt suspected that a former leader that still serves could end the new one with `member_replaced`, for its uncommitted entry. It now gives that answer only once the entry is applied.
`tests/replica/test_uncommitted_revocation.py` shows the answers, without a real partition.
