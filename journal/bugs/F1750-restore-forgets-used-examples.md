# F1750: after `key restore` alone, used examples were published again

**Found by** a reading of the journal.

**Cause.** The records of used examples and of exclusions exist only in the state directory. The ledger must not have them, because the ids would identify private files.

**Fix.** `key restore` marks a new state directory. If the account has taken turns, `contribute` and `service install` refuse to start until the record of used examples
is copied, or the user declares with `key restore --new-data` that `DATA` needs none.

**Rejected, by argument.** A record in the key backup is outdated after the next turn, which is the case of a lost disk, and 100,000 ids exceed the backup's 1 MiB.
Treating all files older than the last turn as used would discard unused ones, and miss files whose times a copy has reset.

**Cost.** A script that restores a key and contributes needs one of those two steps. A lost record stays lost, so only the user can keep its examples out.

**Still open.** A model-run reading noted that any record ends the refusal, also an outdated one, and one without the files of exclusions. The first has an expected failure.

**Test.** `test_restored_account_knows_its_used_examples`. As an expected failure, it required the record in the backup. It now requires the refusal, after a real turn.
