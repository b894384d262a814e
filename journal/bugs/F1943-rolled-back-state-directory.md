# F1943: a state directory from an earlier backup publishes used examples again (open)

**Found by** the model-run fix of [F1750](F1750-restore-forgets-used-examples.md), by reading. A unit test confirmed it.

**Symptom.** If the whole state directory returns from a backup or a disk snapshot, the examples of the later turns count as unused. So do those of
another machine with the same account and `DATA`. Under `epsilon`, they then spend their budget twice.

**Cause.** Only `key restore` makes a directory compare its record with the account's latest submission.

**Why it is open.** The same comparison at every start would refuse two machines that share an account with different data, which the manual allows.
The ledger does not say which machine sent a submission, and it must not have the ids of examples. A device id in each submission would catch a
rollback, but not the second machine. It was not built.

**Test.** `contributor/test_key_backup.py::test_state_directory_from_an_earlier_backup_refuses_its_outdated_record`, expected to fail.
