# F1721: `ledger verify` accepts a transfer that a replica forged under retired rules

**Found by** a reading of the known issues.

**Open.** The rules of 0.2.0 and 0.3.0 were deleted, so their transfers are not recomputed. Since [F1902](F1902-export-forged-without-keys.md), a
forgery needs a replica's key. The earlier release still verifies its own entries. Freezing those rules, as `format1` does for the first ones, has not
been tried.

**Test.** `test_transfer_that_a_replica_forged_fails` in `tests/releases/test_forged_entries.py` is expected to fail.
