# F695: a keyless voucher was redeemed after a restore, if it arrived before the upgrade entry

**Found by** `test_refusal_needs_no_command_and_no_restored_leader`, which failed on a loaded machine. Its log had the redemption directly after the entry that suspends such vouchers.

**Cause.** The leader checks for lost requests when it queues one. After the restore of a backup of 0.1.0, only the upgrade entry records the restore, and the queue was open before its commit.

**Fix.** Under rules version 1, the leader answers `replica_recovering`, which clients retry. It proposed no request before that entry anyway.

**Cost.** One retry during the upgrade from 0.1.0.

**Test.** `test_voucher_that_arrives_before_the_upgrade_entry_is_refused` in `tests/releases/test_restored_vouchers.py`.
