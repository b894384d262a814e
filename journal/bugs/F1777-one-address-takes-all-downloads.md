# F1777: one address with one ticket took every download slot

**Found by** an independent, model-run stress test.

**Symptom.** With 128 plain downloads, 64 that claimed to be turn traffic and 80 with a called account's token, every other address got `overloaded`.

**Cause.** A priority connection was charged to its account, which had an address's limit, and counted toward the total. Long polls and rebuilds did
the same.

**Fix.** An account has 16 downloads, 16 long polls and 4 rebuilds, and they do not count toward the totals.

**Cost.** A replica can have 16 more downloads for each called account.

**Test.** `test_one_address_with_many_accounts_leaves_room_for_another` in `tests/replica/serving/test_quotas.py`.
