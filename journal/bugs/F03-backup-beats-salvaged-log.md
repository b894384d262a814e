# F03: an older backup won over a salvaged newer log

**Found by** an independent, model-run test of disaster recovery (`older_backup_overwrites_salvaged_log`).

**Symptom.** Two disks were lost, and the third log had one flipped bit in its last entry. The ledger resumed from the older
backup, without a version and five withdrawals, and `network status` exited with 0.

**Cause.** A salvage set the commit index to 0. The replica applied nothing, so it knew of no release, and waited for a blob
that every replica had deleted. A replica that cannot repair an uncommitted entry votes as if its log ended at its commit index.

**Fix.** The stored index is a lower bound, and two rules raise it safely.

- A salvage keeps `min(stored, last_index)` if the prefix ends in the stored term. No leader can have replaced such an entry.
- Every start stores what the entries prove (`replica/disk/commit_index.py`). A leader proposes nothing after a submission or a
  release until that is committed, so any later entry other than a `Rejoin` proves its commit. In format 1, every entry is such a barrier.

The replica also refuses to vote for a log that lacks its former commits ([F09](F09-damaged-logs-resume.md)), and a prefix that
ends before the release is [F06](F06-catching-up-survivor.md).

**Rejected.** `min(stored, last_index)` without the condition: a stale page can put replaced entries below the stored index.
The barrier rule alone was tried first. It failed 12 of 400 seeds of the new schedule. In the 8 that I examined, the blobs of accepted
versions were missing, and only the last entry was unproved, as when a prefix ends in an archive entry. The first rule covers that within a term.

**Cost.** A start decodes the entries after the stored index, back to the last barrier. No format changes.

**Tests.** `tests/replica/test_log_loss.py::test_salvaged_log_with_a_released_blob_wins_over_an_older_backup`,
`tests/replica/test_disk_trust.py::test_start_stores_the_commit_index_that_the_entries_prove`, and `--schedule salvaged_log` of both
simulators. Neither simulator had modeled a salvage, which is why they missed this. From seed 100,000, that schedule passed 4,000
seeds of the consensus simulator and 3,000 of the deterministic one, with 32,816 and 5,663 salvages. Each of the latter ends with a
disaster recovery from a random prefix, of which 69 voided a turn.
