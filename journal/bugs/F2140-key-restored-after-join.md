# F2140: a key that was restored after `join` needed no records

**Found by** a lead of an independent, model-run test of privacy. A unit test confirmed it.

**Symptom.** On a new machine, the user ran `join`, removed the new key because `key restore` refuses to replace one, and restored her own.
`contribute` then started without her exclusions and used examples.

**Cause.** The fix of [F1750](F1750-restore-forgets-used-examples.md) took an existing invite as proof that the directory was the account's own.

**Fix.** `key restore` requires the records whenever the directory has no key file.

**Cost.** A directory that has only lost its key is checked too. It passes, unless 0.4.0 left no decision in it, which needs `--new-data`.

**Test.** `contributor/test_key_backup.py::test_key_restored_after_join_needs_the_old_records`
