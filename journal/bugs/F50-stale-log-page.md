# F50: entries of a stale page were served and replicated

**Found by** reasoning in the promise check, and shown by an independent, model-run test of restores (`stale_log_page_is_served`,
`stale_log_page_is_replicated`).

**Symptom.** After one lost page write below the state snapshot, `/v1/ledger` served a withdrawal that never committed, and an emptied
replica stored it.

**Cause.** A read verifies each checksum against the stored one of its predecessor. The replaced entries of an old page are consistent
with each other, so only a read that went beyond that page failed.

**Fix.** Every read compares each entry's term with the store's index of terms, which comes from the verified log or the snapshot.
An index and a term identify an entry. A mismatch stops the replica, and its next start salvages the log.

**Rejected.** Comparing ledger hashes in the route would not cover replication. Verifying the whole log at every start would not cover
a page that is lost later.

**Cost.** One binary search in memory for each entry that is read.

**Test.** `tests/consensus/test_log_file_faults.py::test_replaced_entries_of_a_stale_page_are_never_read`.

**An independent, model-run attempt to break the fix** saw `backup create` refuse the stale page, and the salvage end before it.
The recovery after that exposed [F385](F385-lost-commit-index.md).
