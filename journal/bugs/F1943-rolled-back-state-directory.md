# F1943: a state directory from an earlier backup publishes used examples again (fixed under `epsilon`)

**Found by** the model-run fix of [F1750](F1750-restore-forgets-used-examples.md), by reading. A unit test confirmed it.

**Symptom.** If the whole state directory returns from a backup or a disk snapshot, the examples of the later turns count as unused. So do those of
another machine with the same account and `DATA`. Under `epsilon`, they then spent their budget twice.

**Cause.** Only `key restore` made a directory compare its record with the account's latest submission.

**Fix.** Under `epsilon`, every start makes that comparison. `key restore --new-data` suspends it until the directory's next submission.

**Cost.** Under `epsilon`, two machines that share an account need that command at each change of machine, so each should have its own account. Every
start reads the recipe once more.

**Still open.** Without `epsilon`, the same comparison would refuse two machines that share an account with different data, which the manual allows,
and the examples are already public. The ledger does not say which machine sent a submission, and it must not have the ids of examples. A device id in
each submission would not help, because a directory that is copied back gets a new one. Also under `epsilon`, the comparison misses an upload that
never became a submission, and a second machine that is already running.

**Tests.** `contributor/test_privacy_terms.py::test_outdated_record_stops_private_turns`.
`contributor/test_key_backup.py::test_state_directory_from_an_earlier_backup_refuses_its_outdated_record` is expected to fail.
