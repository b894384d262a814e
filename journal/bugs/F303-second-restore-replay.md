# F303: a request could be replayed when one backup was restored twice

**Found by** the developer who fixed [F21](F21-replay-after-restore.md). The test below reproduced it.

**How it showed.** A withdrawal that was signed in the first restore applied again in the second, before `accept-restore`.

**Cause.** The entry of a cold start had no random part, so the request's checkpoint was valid in both histories.

**Fix.** Under rules version 3, `record_cold_start` has a `nonce`: the term and the boot nonce of its `Rejoin`. A single replica's
boot nonce is random, and a cluster's [term](F201-returning-lost-history.md) comes from the clock.

**Cost.** One field. Rules version 2 fixes the bytes of that entry, so a backup with those rules stayed exposed until
the second fix of [F21](F21-replay-after-restore.md).

**Test.** `tests/end_to_end/test_lost_entries.py::test_request_from_the_first_restore_of_a_backup_is_not_replayed`.
