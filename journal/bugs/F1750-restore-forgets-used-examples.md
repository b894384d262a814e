# F1750: after `key restore` alone, used examples are published again

**Found by** a reading of the journal. It is still open.

**Cause.** The record of used examples exists only in the state directory. The ledger must not have it, because the ids would identify private files.

**Options, decided by argument, and none built.** A record in the key backup is outdated after the next turn, which is the case of a lost disk, and
100,000 ids exceed the backup's 1 MiB. Treating all files older than the last turn as used would discard unused ones. Refusing to contribute without
the record would stop a second machine with new data. `key restore` and the manual name the files to copy.

**Cost.** None.

**Test.** `test_restored_account_knows_its_used_examples`, which is expected to fail.
