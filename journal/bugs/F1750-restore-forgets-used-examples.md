# F1750: after `key restore` alone, used examples were published again

**Found by** a reading of the journal.

**Cause.** The records of used examples and of exclusions exist only in the state directory. The ledger must not have them, because the ids would identify private files.

**Fix.** `key restore` marks a new state directory. While it is marked, `check`, `contribute` and `service install` require that the record has the account's latest submission
in the ledger. For a built-in task, they, `review` and `--exclude` also require a copied `selection-*.json`, each with its `review-*.json`. Both are now always written together.
Without any decision, `contribute` writes `selection-none.json`, whose copy shows that.
`key restore --new-data` ends the refusal.

**What failed.** The first fix accepted any record, also an outdated one, needed no exclusions, exempted an account without turns, and let `check` say that the data would do.

**Rejected, by argument.** A record in the key backup is outdated after the next turn, which is the case of a lost disk, and 100,000 ids exceed the backup's 1 MiB.
Treating all files older than the last turn as used would discard unused ones, and miss files whose times a copy has reset.

**Cost.** A script that restores a key needs the files or the flag, and the flag if 0.4.0 left no decision, or only one file of a pair.

**Limits.** A lost record stays lost, so only the user can keep its examples out. Nothing outside the old machine can tell that copied decisions are outdated.
The check ends with the first `contribute`, because two machines with different data may share an account.

**Tests.** The last four of `tests/contributor/test_key_backup.py`.
