# F09: three damaged logs resumed without their committed entries

**Found by** the project's promise check, and shown on real processes by an independent, model-run test of restores
(`damaged_logs_resume_without_refusal`).

**Symptom.** One bit flipped in a different entry of each log. Version 1 became 0, a withdrawal vanished, and `network status` exited with 0.

**Cause.** A salvage discarded how far the log had reached, and the longest prefix won the cold start. Only the salvaging process
knew of the damage, so a second start with `--trust-disk` also trusted the prefix.

**Fix.** A salvage writes `log.sqlite.loss` before it replaces the log: the former commit index, that entry's term, and the former last
index. A write counter that contradicts the log writes one of unknown extent. The file stays until the replica is ACTIVE. Meanwhile:

- The replica neither campaigns with nor votes for a log that lacks a former commit.
- Its vote says whether it lost entries beyond the candidate's log, and a candidate does not win if a majority did. This covers the last
  acknowledged entry, whose commit no disk records, and an unreadable state row.
- `--trust-disk` refuses the log, and `network status` names the replicas and the remedy.

`--accept-data-loss` lifts these for one replica. With a damaged minority, the newest log satisfies both rules, so no cold start that
was safe waits for the operator.

**Rejected.** Refusing every log shorter than the former last index: one damaged log with an uncommitted entry would block a cold
start. Exiting: a replica cannot know whether a peer that is still down has the entries. Merging the intact entries of several damaged
files would lose nothing in the reproduction, but is a second recovery protocol. The files are kept for it.

**Limit.** If one damaged log survives beside erased disks, the loss of entries after its stored commit index is not refused. That is
disaster recovery, which holds payouts.

**Cost.** The ledger waits for the operator where it lost data silently. `VoteReply` has one more optional field. Replicas of 6b06b76
neither send nor count it.

**Tests.** `tests/replica/test_log_loss.py::test_damaged_majority_resumes_only_after_the_loss_is_accepted`,
`tests/replica/test_disk_trust.py`, `tests/end_to_end/test_damaged_logs.py`.

**An independent, model-run attempt to break the fix** moved a whole cluster to other machines and back. The old counters then counted as lost writes, and nobody was
elected. A file beside the counter now has its term. A disk with a later term has run elsewhere, and only recovers (`tests/replica/test_disk_trust.py`).
