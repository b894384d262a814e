# F05: `--accept-data-loss` never served after a released blob

**Found by** independent, model-run tests of storage and of recovery (`accept_data_loss_never_serves`).

**Symptom.** A single replica with one voided submission and one damaged entry stayed at applied index 0 with "no peer supplies blob".

**Cause.** As in [F03](F03-backup-beats-salvaged-log.md), the salvage dropped the commit index and with it all releases. A replica
with a missing blob never leads. A dropped write-ahead log loses releases in the same way, without a salvage.

**Fix.** A single replica stores `commit_index = last_index` at every start, because no other leader can replace an entry. As every
start does it, a kill between the acceptance and that write changes nothing. If the log ends between a submission and its release,
the turn is voided ([F06](F06-catching-up-survivor.md)).

**Rejected.** Truncating before the pending submission: it discards intact entries, such as withdrawals, although the refusal has
named a later index.

**Cost.** The flag always makes the replica recover, so using it on an intact single replica holds payouts until a confirmation.

**Test.** `tests/replica/test_log_loss.py::test_accepted_loss_resumes_from_any_index_after_a_submission`.

**An independent, model-run attempt to break the fix** found that a refused turn was not voided. See
[F06](F06-catching-up-survivor.md).
